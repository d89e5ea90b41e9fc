// Durations: the driver of a GPU.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// How long the driver may wait for a rank's kernels to end. The job stands still meanwhile.
constexpr Duration gpu_lock = 10s;
// How long any call of the driver may take before it counts as hung, and how much longer for each
// GiB that is in use on the node's GPUs. The second is eight times what an H200 needs.
constexpr Duration gpu_call = 15s;
constexpr Duration gpu_call_per_gibibyte = 4s;
// For estimates: a checkpoint and a restore together, as measured on an H200.
constexpr Duration gpu_move = 700ms;
constexpr Duration gpu_move_per_gibibyte = 700ms;
// Between looks at a call that is under way. A longer wait would be taken for a hung file system.
constexpr Duration gpu_poll_interval = 20ms;
// Between looks at whether a checkpoint has ended, while the driver's thread is traced.
constexpr Duration gpu_trace_poll_interval = 1ms;
// How old the list of a node's GPUs may be for a status, and for the ranks of one transfer.
constexpr Duration gpu_survey_age_for_status = 10s;
constexpr Duration gpu_survey_age_for_move = 50ms;

}  // namespace ferry::timeouts
