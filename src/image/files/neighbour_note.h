// For local/neighbours.h: a directory beside the working directory of a process of root's, or
// beside one above that, in which the process has opened a file.
#pragma once

#include <string_view>

namespace ferry::image {

constexpr std::string_view neighbour_note_suffix = ".beside";

// The first file or directory that such a process has opened on a mount, after each move.
constexpr std::string_view opened_mount_note_suffix = ".opened";

}  // namespace ferry::image
