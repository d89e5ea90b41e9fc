// The CPU time that a process used on earlier hosts. A kernel's own count cannot be set, so this
// lies at stub::cpu_times, for guest/cpu_time.cpp to add to what the kernel says.
#pragma once

#include <array>

#include "base/time.h"
#include "image/trace/stub.h"

namespace ferry::image {

struct CpuTimes {
  struct OfThread {
    std::int64_t id = 0;  // zero ends the list
    Duration used{};
  };

  static constexpr std::uint64_t valid = 0x6665'7272'7920'6370;

  std::uint64_t mark = 0;
  std::uint64_t moves = 0;  // a reader that sees this change must read again
  Duration total{};
  Duration user{};
  Duration system{};
  std::array<OfThread, 1022> threads{};

  Duration of_thread(std::int64_t id) const {
    for (const OfThread& thread : threads) {
      if (thread.id == id || thread.id == 0) return thread.used;
    }
    return {};
  }
};
static_assert(sizeof(CpuTimes) <= stub::call_data - stub::cpu_times);

}  // namespace ferry::image
