// The CPU time that the process used on earlier hosts, as its last destination has stored it.
#pragma once

#include <atomic>

#include "image/threads/cpu_times.h"

namespace ferry::image {

// Empty in a process that has not moved.
CpuTimes& carried_times();

// What the program's reading of a CPU clock is ahead of the kernel's.
Duration carried_for(const CpuTimes& carried, clockid_t clock);

// Repeats the query if the process has moved meanwhile.
template <class Ask>
int with_carried_times(Ask ask) {
  for (;;) {
    CpuTimes& carried = carried_times();
    const std::uint64_t moves = carried.moves;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    const int result = ask(carried);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (carried_times().moves == moves) return result;
  }
}

}  // namespace ferry::image
