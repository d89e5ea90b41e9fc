#include "image/threads/clocks.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>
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

std::shared_ptr<const ClockOffsets> share_offsets(const std::string& source_boot_id,
                                                  const ClockOffsets& at_source,
                                                  const ClockOffsets& estimate) {
  static std::mutex mutex;
  static std::map<std::tuple<std::string, Duration, Duration>, std::weak_ptr<const ClockOffsets>>
      in_use;
  const std::scoped_lock lock(mutex);
  std::erase_if(in_use, [](const auto& entry) { return entry.second.expired(); });
  auto& entry = in_use[{source_boot_id, at_source.monotonic, at_source.boottime}];
  std::shared_ptr<const ClockOffsets> offsets = entry.lock();
  if (!offsets) entry = offsets = std::make_shared<ClockOffsets>(estimate);
  return offsets;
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
