// A moved rank removes no input of its new host itself; see local/loans.h.
#pragma once

#include <optional>

namespace ferry::image {

// Returns as unlinkat() does, or without `flags` as remove() does. Nothing, and errno stays, if the
// name is no such input.
std::optional<int> remove_lent_input(int directory, const char* name, std::optional<int> flags);

// After the rank has made a hard link, which the host must not get back.
void note_link_in_input(int directory, const char* name);
bool is_noted_link_in_input(int directory, const char* name);

}  // namespace ferry::image
