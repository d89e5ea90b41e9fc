// Lengths of time that the user gives as options.
#pragma once

#include "base/result.h"
#include "base/time.h"

namespace ferry::cli {

inline Result<Duration> checked_seconds(std::string_view option, double seconds) {
  constexpr double seconds_max = 1e9;
  if (seconds > 0 && seconds <= seconds_max) return from_seconds(seconds);
  return fail("{} takes a positive number of seconds, not {}", option, seconds);
}

}  // namespace ferry::cli
