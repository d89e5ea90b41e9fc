// The counter from which the caller's pid namespace numbers new threads and processes.
#pragma once

#include "base/fd.h"
#include "image/keeper/orders.h"

namespace ferry::image::keeper {

// Tells the preloaded library the range too.
Result<PidRange> publish_pid_range(const Identity& identity);

Result<Fd> open_pid_requests();

// Sets the counter to the start of the range if it is outside.
Result<> keep_pid_counter_in(const PidRange& range);

Result<> start_pid_counter(const PidRange& range);

Result<PidCounter> access_pid_counter(const AccessPidCounter& request);

}  // namespace ferry::image::keeper
