// Reading a process's notes: what it has written on this host's own disks, and may have closed.
#pragma once

#include <set>
#include <string>

#include "base/result.h"

namespace ferry::image {

// Those that still exist.
Result<std::set<std::string>> written_paths(int pid);

}  // namespace ferry::image
