// Lengths of time that the user gives as options.
#pragma once

#include "base/result.h"
#include "base/timeouts/job.h"

namespace ferry::cli {

inline Result<Duration> checked_seconds(std::string_view option, double seconds) {
  const double seconds_max = to_seconds(timeouts::given_time_max);
  if (seconds > seconds_max)
    return fail("{} takes at most {:.0f} seconds, not {}", option, seconds_max, seconds);
  if (seconds > 0) return from_seconds(seconds);
  return fail("{} takes a positive number of seconds, not {}", option, seconds);
}

}  // namespace ferry::cli
