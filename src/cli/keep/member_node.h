// What runs in a member's own allocation.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::cli {

// The member's batch script. Once the first allocation has ended, it ends all members.
Result<int> keep_node(const std::string& first, std::uint32_t peers);

// Where Slurm signals every process of a step, the SIGTERM that begins a preemption's grace time
// would end the ranks. Slurm spares the batch script's processes then. So the step's task has the
// member's batch script start the agent, and stands for that agent until one of the two ends.
Result<int> run_beside_batch_script(const std::vector<std::string>& command);

}  // namespace ferry::cli
