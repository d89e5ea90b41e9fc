// Checks whether this host can run a process, while that process still runs at its source.
#pragma once

#include "image/files/space.h"
#include "image/image.h"

namespace ferry::image {

// An error names what does not fit.
Result<> check_fit(const Requirements& requirements);

// Likewise, once there is a restore target. This also raises the target's limits.
Result<> check_host(const HostNeeds& needs, const Process::State& restore_target);
Result<> check_thread_ids_fit(const Requirements& requirements, const Kept& restore_target);

// Likewise for the process's files and directories. The result reserves the room for those without
// a name and for the scratch directory. What may come with its local files is left to the freeze.
Result<SpaceBooking> book_files(const Requirements& requirements, const Kept& restore_target,
                                bool gets_copy);

// For a dry run: reserves the room that a copy of the local files would take.
Result<SpaceBooking> book_local_files(std::span<const local::RootUsage> roots,
                                      const Kept& restore_target, std::uint64_t free_memory_bytes);

}  // namespace ferry::image
