// What a rank's library, its owner service and the agent agree on; see loans.h.
#pragma once

#include <string_view>

namespace ferry::image::local {

// With the id of a mount that shows input, this names a symbolic link in `guest_mount`. Its target
// is the store's directory, `loan_note_divider`, and the input's path below the root, or none
// if it is outside the store's mount. By itself it names an empty file, if there is any such link.
constexpr const char* loan_note_prefix = "/var/local/ferry-guest/input-";
constexpr std::string_view loan_note_divider = "/../";

// In a store. Each entry that the ranks have removed has a number there, and a symbolic link to its
// real path, whose name is that number with one of the endings.
constexpr const char* loans_directory = "lent";
constexpr const char* loan_ending = ".path";
constexpr const char* cleared_ending =
    ".cleared";  // the declared path itself, which stays in place
constexpr const char* own_link_ending = ".linked";  // an empty file: the ranks have made that name
// No rename leads from another mount into the store. Such input goes into an annex on its own
// mount, which is a store with only `loans_directory`. Its name, and that of a link to it, has this
// ending.
constexpr const char* annex_ending = ".annex";
constexpr const char* outside_inputs_directory = "lent/outside";  // has a link to each such input
// What is older than this file is the host's own. A group's first node has none.
constexpr const char* loans_epoch = "lent/since";

}  // namespace ferry::image::local
