// A moved rank removes and links no input of its new host itself; see local/loans.h.
#pragma once

#include <optional>

namespace ferry::image {

// Returns as unlinkat() does, or without `flags` as remove() does. Nothing, and errno stays, if the
// name is no such input.
std::optional<int> remove_lent_input(int directory, const char* name, std::optional<int> flags);

// `result` is that of a linkat(), which the owner service repeats if the old name is in such input.
int finish_link(int result, int old_directory, const char* old_name, int directory,
                const char* name, int flags);

}  // namespace ferry::image
