// A run that moves takes a copy of its node's files along, which no other step sees until that run
// ends. That is the price of a preemption, and too high for a move that nobody has asked for.
#pragma once

#include "protocol/job_spec.h"

namespace ferry::cli {

// Whether no other step runs on that node of the script's allocation, and none can begin while this
// run lasts. For the watch that the run's launcher has started. Blocks.
bool may_move_out(const protocol::JobSpec& spec, const std::string& node);

}  // namespace ferry::cli
