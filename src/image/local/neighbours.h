// The root of a job of root's reaches above its working directory, and so may take in the
// directories of the node's services. One that another program has changed during the job may as
// well be input that the script has renewed. So it travels, and the return leaves it alone unless
// the group has changed it. Only an evident service's stays, and the ranks see the destination's.
#pragma once

#include "image/local/changes.h"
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

// Whether it has a socket, or is large and has a file that is being written, as a database does.
bool holds_service(const std::string& directory, Duration job_started, const Mounts& mounts);

// The lines by which every copy of `root` knows the busy neighbours that have travelled in it.
Ledger ledger_of_neighbours(const std::string& root, const std::vector<std::string>& neighbours);

// Takes those that the group has not changed out of `found`, and returns their paths in the root.
std::vector<std::string> drop_untouched_neighbours(const Ledger& ledger, Comparison& found);

}  // namespace ferry::image::local
