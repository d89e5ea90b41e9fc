// Keeping a process's clocks from going back when it moves to a machine that booted later.
#pragma once

#include <algorithm>
#include <memory>

#include "base/kernel_time.h"
#include "image/keeper/orders.h"

namespace ferry::image {

using keeper::ClockOffsets;

// A negative id names a process, a thread or a device.
inline bool counts_cpu_time(clockid_t clock) {
  const bool of_device = (clock & 7) == 3;
  return clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID ||
         (clock < 0 && !of_device);
}

inline clockid_t clock_of_thread(int id) {
  return ~id * 8 | 6;
}

inline Duration at_least_an_instant(Duration time) {
  // Not a timeout: a time of zero would stop a timer.
  return std::max(time, Duration(1));
}

// What a process would read.
struct ClockReadings {
  Duration monotonic{};
  Duration monotonic_raw{};
  Duration boottime{};
  Duration realtime{};
};

ClockReadings read_clocks(const ClockOffsets& offsets);

// The offsets of the host's own time namespace, with which a process starts.
ClockOffsets host_clock_offsets();

// The offsets with which a process here would continue from `readings`.
ClockOffsets offsets_to_continue(const ClockReadings& readings);

// Ranks that share a clock and arrive together must share one here. So those from one machine with
// the same offsets there get the `estimate` of the first, for as long as any holds the result.
std::shared_ptr<const ClockOffsets> share_offsets(const std::string& source_boot_id,
                                                  const ClockOffsets& at_source,
                                                  const ClockOffsets& estimate);

// The offsets were chosen from readings that were already a little old. Waits until the clocks here
// have passed those at the freeze, which rarely takes any time.
Result<> await_clocks(const ClockOffsets& offsets, const ClockReadings& at_freeze);

}  // namespace ferry::image
