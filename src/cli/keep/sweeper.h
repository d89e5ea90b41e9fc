// When a batch script ends, Slurm kills its processes at once, but gives the allocation's steps
// SIGTERM and some time. So a step cancels the requests that no running member is left to cancel.
#pragma once

#include "base/result.h"

namespace ferry::cli {

Result<> start_sweeper();  // in the script's allocation; returns once the step runs
Result<int> sweep_at_end();

}  // namespace ferry::cli
