// A node that reboots never reports the end of its part of a step. The scheduler then lists the
// agents' step for as long as the allocation lasts, so the nodes themselves must be asked.
#pragma once

#include "base/result.h"
#include "protocol/job_spec.h"

namespace ferry::scheduler {

// Whether a node has rebooted, and no node can have an agent of the job any more. Blocks, and may
// run a step. A firewall can make it fail, but cannot make it true.
Result<bool> is_step_left_over(const protocol::JobSpec& spec);

}  // namespace ferry::scheduler
