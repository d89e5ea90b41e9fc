// The root of a job of root's reaches above its working directory, and so may take in the
// directories of the node's services. One that another program has changed during the job may as
// well be input that the script has renewed. So it travels, and the return leaves it alone unless
// the group has changed it. A large one stays if it is evidently a service's, or finds no room. The
// ranks then see the destination's, and one that opens it or a file in it ends with an error.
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

// At the destination: the free bytes on the disk above it, or an error if it is no directory.
Result<std::uint64_t> room_beside(const std::string& directory);

// The directory itself if it stays, and otherwise the sockets in it.
std::set<std::string> staying_part_of(const std::string& directory, std::uint64_t room_bytes,
                                      Duration job_started, const Mounts& mounts);

// What the rank of `pid` has opened in the `services` that have stayed, after a move and before the
// Unix time `until`.
std::optional<std::string> find_opened_in(const std::vector<std::string>& services, int pid,
                                          Duration until);

// The lines by which every copy of `root` knows the busy neighbours that have travelled in it.
Ledger ledger_of_neighbours(const std::string& root, const std::vector<std::string>& neighbours);

// Takes those that the group has not changed out of `found`, and returns their paths in the root.
std::vector<std::string> drop_untouched_neighbours(const Ledger& ledger, Comparison& found);

}  // namespace ferry::image::local
