#pragma once

#include <link.h>

#include <string>
#include <vector>

namespace ferry::image {

// Where the loader searches for that object's libraries, in its order: by the run path and
// LD_LIBRARY_PATH too, and with the subdirectories for newer CPUs.
std::vector<std::string> directories_searched_for(link_map* object);

// The libraries that were loaded since the last call and are still there, and the paths that the
// loader has tried for them in vain.
std::vector<std::string> paths_of_new_libraries();

}  // namespace ferry::image
