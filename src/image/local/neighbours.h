// The root of a job of root's reaches above its working directory, and so may take in the
// directories of the node's services. Those stay behind, and the ranks see the destination's.
#pragma once

#include "image/local/roots.h"
#include "image/local/system_changes.h"

namespace ferry::image::local {

// The directories beside the job's that are older than the job, which it has neither changed nor
// named, and in which another program has a socket or has changed something during the job. A
// changed one in which these ranks have opened a file is their input, and travels.
std::vector<std::string> find_busy_neighbours(const Roots& roots, const Scope& scope,
                                              const Mounts& mounts, std::span<const int> pids,
                                              const SystemChanges::Report& report);

bool has_changed_in(const std::string& directory, const SystemChanges::Report& report);

}  // namespace ferry::image::local
