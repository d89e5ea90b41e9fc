// Keeps a rank on a CPU of its own while a drain takes time from all CPUs of a full node.
//
// The kernel moves a rank that a sender has displaced, or that has slept, and may leave it beside
// another for long. The job then runs at half its speed. See journal/slices.md.
#pragma once

#include "rank/replay/log.h"

namespace ferry::rank {

inline bool has_home_cpu() {
  return replay_control.home_cpu.load(std::memory_order_relaxed) != replay::no_home_cpu;
}

inline void forget_home_cpu() {
  replay_control.home_cpu = replay::no_home_cpu;
}

// Moves the main thread there, and leaves its affinity as it was. The rank must not freeze within
// this call, so it needs the engine's lock, and a rank that has not flushed.
[[gnu::cold]] void return_to_home_cpu();

}  // namespace ferry::rank
