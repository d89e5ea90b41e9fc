// Keeping a process's clocks from going back when it changes to a machine that booted later.
#pragma once

#include "image/keeper/orders.h"

namespace ferry::image {

using keeper::ClockOffsets;

// What a process would read.
struct ClockReadings {
  Duration monotonic{};
  Duration monotonic_raw{};
  Duration boottime{};
  Duration realtime{};
};

ClockReadings read_clocks(const ClockOffsets& offsets);

// Those of the host's own time namespace, which a process starts with.
ClockOffsets host_clock_offsets();

// The offsets with which a process here would go on from `readings`.
ClockOffsets offsets_to_continue(const ClockReadings& readings);

// The offsets were chosen from readings that were already a little old. Waits until the clocks here
// have passed those at the freeze, which is rarely any time at all.
Result<> await_clocks(const ClockOffsets& offsets, const ClockReadings& at_freeze);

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

}  // namespace ferry::image
