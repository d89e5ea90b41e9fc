#pragma once

#include <link.h>

#include <string>
#include <vector>

namespace ferry::image {

// Where the loader searches for that object's libraries, in its order: by the run path and
// LD_LIBRARY_PATH too, and with the subdirectories for newer CPUs.
std::vector<std::string> directories_searched_for(link_map* object);

}  // namespace ferry::image
