// For local/neighbours.h: a directory beside the working directory of a process of root's, or
// beside one above that, in which the process has opened a file.
#pragma once

#include <string_view>

namespace ferry::image {

constexpr std::string_view neighbour_note_suffix = ".beside";

}  // namespace ferry::image
