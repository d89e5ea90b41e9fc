// When an agent next looks at its ranks.
#pragma once

#include <algorithm>

#include "base/kernel_time.h"
#include "base/timeouts/health.h"

namespace ferry::agent {

// A round may take a core from a rank, and the whole job then waits for that rank. So the period
// doubles until the rounds take a negligible share of a core. That share falls with the number of
// ranks, since the more a node has, the less likely it is to have an idle core.
inline Duration period_of_rounds(Duration period_min, Duration last_cpu_time, std::size_t ranks) {
  const auto idle_factor = static_cast<int>(250 + 10 * ranks);
  Duration period = period_min;
  while (period < std::min(idle_factor * last_cpu_time, timeouts::round_period_max)) period *= 2;
  return period;
}

// All nodes begin their rounds together, at multiples of the period on the wall clock.
inline Duration time_to_next_round(Duration period) {
  return period - unix_time() % period;
}

}  // namespace ferry::agent
