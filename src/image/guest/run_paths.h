// What the loader does not tell of its search. Call these under its lock.
#pragma once

#include <link.h>

#include <string>
#include <vector>

namespace ferry::image {

// The object for which the loader has searched for that library, or null.
link_map* first_to_need(const link_map& library);

// The loader forgets a run path, or LD_LIBRARY_PATH, of which no directory exists. Returns the
// directories of such lists, which the same program will search on a node that has one of them.
std::vector<std::string> dropped_directories(const link_map& object);

}  // namespace ferry::image
