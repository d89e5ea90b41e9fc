// Durations: a node's memory.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// The least time between readings of the ranks' sizes, for the estimate of a drain and for what
// other jobs are told. Each reads a few files in /proc.
constexpr Duration memory_report_interval_min = 500ms;
// A move that has used up the address space soon ends, and the next attempt is seconds away.
constexpr Duration address_reserve_refill = 250ms;

}  // namespace ferry::timeouts
