// A moved rank removes no input of its new host itself; see local/loans.h.
#pragma once

#include <optional>

namespace ferry::image {

// Returns as unlinkat() does, or without `flags` as remove() does. Nothing, and errno stays, if the
// name is no such input.
std::optional<int> remove_lent_input(int directory, const char* name, std::optional<int> flags);

}  // namespace ferry::image
