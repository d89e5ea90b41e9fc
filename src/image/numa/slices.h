// Takes CPU time from all of a node's CPUs at once.
//
// Ranks that exchange messages advance at the pace of the slowest. So work on one rank's CPU costs
// the job all its time, and work that N CPUs do at the same instant costs it 1/N of that.
#pragma once

#include <sched.h>

#include <functional>
#include <optional>

#include "base/time.h"

namespace ferry::image {

// The first multiple of the period that is not before `time`. Threads that sleep until then wake
// together, without knowing of each other.
inline Instant next_tick(Instant time, Duration period) {
  return Instant((time.time_since_epoch() + period - 1ns) / period * period);
}

// While it lives, its thread stays on one of the host's CPUs, and gets that as soon as it wakes.
// Threads that it starts meanwhile inherit both.
class PinnedThread {
 public:
  // `place` counts through the host's CPUs, round and round. Without one, this does nothing.
  explicit PinnedThread(std::optional<std::size_t> place);
  PinnedThread(const PinnedThread&) = delete;
  ~PinnedThread();

 private:
  std::optional<cpu_set_t> earlier_cpus_;
};

// Does the pieces from 0 up to `count`, on a thread for each CPU. The caller's is one of them.
void on_all_cpus(std::size_t count, const std::function<void(std::size_t piece)>& work);

}  // namespace ferry::image
