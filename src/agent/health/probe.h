// A fixed calculation, timed. Each step needs the one before, so it measures the core's clock and
// hardly notices a busy sibling thread or a full cache.
#pragma once

#include "base/time.h"

namespace ferry::agent {

// Rounds in a second, with a core to itself. It takes some tens of microseconds.
double probe_cpu();

// Rounds in a second of real time, for the slowest of so many threads that run side by side.
double probe_node(std::uint32_t threads, Duration length);

}  // namespace ferry::agent
