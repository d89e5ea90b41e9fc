// Time as the kernel's calls take and give it.
#pragma once

#include <sys/time.h>

#include <algorithm>
#include <ctime>

#include "base/time.h"

namespace ferry {

// A Duration holds 292 years of nanoseconds, and a file may have any date. So beyond 285 years, in
// either direction, its ticks stand for milliseconds. Order is kept, and to_timespec() undoes this.
constexpr std::int64_t exact_seconds_max = 9'000'000'000;

inline Duration to_duration(const timespec& time) {
  constexpr std::int64_t seconds_max = 100'000'000'000'000;
  const std::int64_t seconds = std::clamp<std::int64_t>(time.tv_sec, -seconds_max, seconds_max);
  const std::chrono::seconds exact(std::clamp(seconds, -exact_seconds_max, exact_seconds_max));
  if (seconds >= -exact_seconds_max && seconds < exact_seconds_max)
    return exact + Duration(time.tv_nsec);
  return exact +
         Duration((std::chrono::seconds(seconds) - exact) / 1ms + Duration(time.tv_nsec) / 1ms);
}

inline Duration to_duration(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

inline timespec to_timespec(Duration duration) {
  constexpr Duration limit = std::chrono::seconds(exact_seconds_max);
  const Duration exact = std::clamp(duration, -limit, limit);
  const std::chrono::milliseconds beyond((duration - exact).count());
  const auto whole = [](auto time) { return std::chrono::floor<std::chrono::seconds>(time); };
  return {(whole(exact) + whole(beyond)).count(),
          (exact - whole(exact) + (beyond - whole(beyond))).count()};
}

inline timeval to_timeval(Duration duration) {
  const auto rounded = std::chrono::ceil<std::chrono::microseconds>(duration);
  return {rounded / 1s, (rounded % 1s).count()};
}

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return to_duration(time);
}

}  // namespace ferry
