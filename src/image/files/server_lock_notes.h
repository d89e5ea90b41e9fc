// The kernel does not list a lock that it has passed to a FUSE server, so no move can take it
// along. The process notes each file on which it has got such a lock, by its real device and inode
// numbers.
#pragma once

#include <string_view>

namespace ferry::image {

// Takes the directory of notes, both numbers and a suffix.
constexpr std::string_view server_lock_note_format = "{}/{:x}-{:x}{}";
constexpr std::string_view server_lock_suffix = ".locked";
constexpr std::string_view pending_lock_suffix = ".locking";  // until the call shows which it is

}  // namespace ferry::image
