// A launcher that is told to stop its job exits within seconds, even if it reaches no node with a
// running rank. It then leaves the order with a process that gives it once it can.
#pragma once

#include "protocol/ids.h"

namespace ferry::cli {

void hand_stop_over(JobId job, Incarnation launcher);

// Returns once the job has the order or is over, or a later launcher has taken it over.
void keep_stop(const std::string& job, Incarnation launcher);

}  // namespace ferry::cli
