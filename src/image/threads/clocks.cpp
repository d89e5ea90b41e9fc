#include "image/threads/clocks.h"

#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/timeouts/image.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

Duration offset_in(std::string_view text, std::string_view clock) {
  const auto words = words_of(value_after(text, clock));
  if (words.size() != 2) return {};
  return std::chrono::seconds(leading_number(words[0])) + Duration(leading_number(words[1]));
}

}  // namespace

ClockOffsets host_clock_offsets() {
  static const std::string text = read_proc(getpid(), "timens_offsets").value_or("");
  return {offset_in(text, "monotonic"), offset_in(text, "boottime")};
}

ClockReadings read_clocks(const ClockOffsets& offsets) {
  const ClockOffsets own = host_clock_offsets();
  return {read_clock(CLOCK_MONOTONIC) - own.monotonic + offsets.monotonic,
          read_clock(CLOCK_MONOTONIC_RAW) - own.monotonic + offsets.monotonic,
          read_clock(CLOCK_BOOTTIME) - own.boottime + offsets.boottime, read_clock(CLOCK_REALTIME)};
}

// One offset serves both monotonic clocks, so the one that is less behind jumps ahead.
ClockOffsets offsets_to_continue(const ClockReadings& readings) {
  const ClockReadings kernel = read_clocks({});
  return {std::max(readings.monotonic - kernel.monotonic,
                   readings.monotonic_raw - kernel.monotonic_raw),
          readings.boottime - kernel.boottime};
}

Result<> await_clocks(const ClockOffsets& offsets, const ClockReadings& at_freeze) {
  const ClockReadings now = read_clocks(offsets);
  const Duration skew = at_freeze.realtime - now.realtime;
  const Duration lag =
      std::max({at_freeze.monotonic - now.monotonic, at_freeze.monotonic_raw - now.monotonic_raw,
                at_freeze.boottime - now.boottime, skew <= timeouts::clock_skew_max ? skew : 0s});
  if (lag > timeouts::clock_lag_max) {
    return fail("its clocks would go back by {:.0f} s, since preparing took so long",
                to_seconds(lag));
  }
  std::this_thread::sleep_for(lag);
  return {};
}

}  // namespace ferry::image
