// Durations: how a drain measures and limits what it costs the job.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// Between samples of the ranks' clocks. It spans several of the scheduler's time slices.
constexpr Duration pace_sample_interval_min = 40ms;
// A node with many ranks samples less often, so that the samples take under 1% of a CPU.
constexpr Duration pace_sample_interval_per_rank = 2ms;
// The job's pace over a shorter time does not replace an estimate.
constexpr Duration pace_window_min = 150ms;
// No pre-copy is ended to save less, since the freeze's own length varies by as much.
constexpr Duration negligible_loss = 50ms;
// Without CAP_SYS_ADMIN, the kernel changes a session's weight at most once in this time.
constexpr Duration autogroup_retry = 100ms;

}  // namespace ferry::timeouts
