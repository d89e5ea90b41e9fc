// The process that keeps an order to stop a job, and gives it once it reaches a running rank.
#pragma once

#include "agent/stop_handover.h"

namespace ferry::cli {

// Returns once the job has the order or is over, or a later launcher has taken it over. The
// contact comes on standard input, since the nodes that have had the order remove its file.
Result<> keep_stop(Incarnation launcher);

}  // namespace ferry::cli
