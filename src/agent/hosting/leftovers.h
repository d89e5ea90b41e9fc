// Slurm kills what is left of a step when its task ends, and the agent is that task. mpirun starts
// the ranks of its own host outside any step, so their last processes live as long as the script.
#pragma once

#include "protocol/job_spec.h"

namespace ferry::agent {

void keep_step_for(JobId job, int keeper_pid);

// The agent's last act. SIGTERM ends the wait, and the agent with it.
void await_leftovers();

// Whether the job's agent on this host is in that wait.
bool is_step_kept(JobId job);

}  // namespace ferry::agent
