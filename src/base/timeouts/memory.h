// Durations: a node's memory.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// Between readings of the ranks' sizes, once a move has spoilt the kernel's own mark of a peak.
// Each reads a few files in /proc.
constexpr Duration peak_memory_sample_interval = 1s;

}  // namespace ferry::timeouts
