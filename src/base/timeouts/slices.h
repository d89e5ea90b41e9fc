// Durations: sending from a node whose ranks leave no CPU free. See journal/slices.md.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// In this time the sender on each CPU has one slice. A job whose steps are no shorter loses equally
// much on all CPUs in each step. Each slice costs a wake-up.
constexpr Duration slice_period = 2ms;
// The turn on a CPU that such a thread asks for. The kernel's default is 0.7 ms or more.
constexpr Duration pinned_thread_turn = 600us;

}  // namespace ferry::timeouts
