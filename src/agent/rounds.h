// When an agent next looks at its ranks.
#pragma once

#include <algorithm>

#include "base/kernel_time.h"
#include "base/timeouts/health.h"

namespace ferry::agent {

// A round may take a core from a rank, and the whole job then waits for that rank. So all nodes
// begin their rounds together, at multiples of a power of two seconds on the wall clock.
inline Duration time_to_next_round(Duration last_cpu_time) {
  constexpr int idle_factor = 250;  // the least time between two rounds, over a round's CPU time
  Duration period = timeouts::obstacle_check_interval_min;
  while (period < std::min(idle_factor * last_cpu_time, timeouts::obstacle_check_interval_max))
    period *= 2;
  return period - unix_time() % period;
}

}  // namespace ferry::agent
