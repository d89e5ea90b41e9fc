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

// Likewise for the process's files and directories. The result reserves the room for them.
Result<SpaceBooking> book_files(const Requirements& requirements, Process::State& restore_target,
                                LocalArrival& arrival);

}  // namespace ferry::image
