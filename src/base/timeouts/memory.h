// Durations: a node's memory.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// The least time between readings of the ranks' sizes. The kernel's own mark of a peak ends with
// its process, and a move can spoil it. Each reads a few files in /proc.
constexpr Duration peak_memory_sample_interval_min = 500ms;

}  // namespace ferry::timeouts
