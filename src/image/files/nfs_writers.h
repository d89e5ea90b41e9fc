// Processes on one host share its cache of an NFS file. Two hosts each write back whole pages, and
// each append at the end that they know, so that they overwrite each other's records.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/time.h"

namespace ferry::image {

// The NFS files that the process and one of its neighbours both have open for writing, neither
// through MPI-IO nor with locks on both sides. Fortran opens its input for writing too, so a file
// that can be read counts only if it has changed since `started`, a Unix time.
std::vector<std::string> unlocked_nfs_writes(int pid, std::span<const int> neighbours,
                                             Duration started);

}  // namespace ferry::image
