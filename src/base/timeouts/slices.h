// Durations: sending from a node whose ranks leave no CPU free. See journal/slices.md.
#pragma once

#include <cstdlib>
#include "base/time.h"

inline long knob(const char* n, long d) { const char* v = getenv(n); return v ? atol(v) : d; }
namespace ferry::timeouts {

// The senders on all CPUs wake together at this interval.
inline const Duration slice_period = knob("K_PERIOD", 1000) * 1us;
// The turn on a CPU that such a thread asks for. It must be below the kernel's default, 0.7 ms or
// more.
inline const Duration pinned_thread_turn = knob("K_TURN", 600) * 1us;

}  // namespace ferry::timeouts
