// Time as the kernel's calls take and give it.
#pragma once

#include <sys/time.h>

#include <ctime>

#include "base/time.h"

namespace ferry {

inline Duration to_duration(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

inline Duration to_duration(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

inline timespec to_timespec(Duration duration) {
  return {duration / 1s, (duration % 1s).count()};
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
