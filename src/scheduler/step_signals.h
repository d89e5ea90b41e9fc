// How the scheduler signals the processes of a step, as for `scancel --signal`.
#pragma once

#include <sys/types.h>

#include <set>

#include "protocol/job_spec.h"

namespace ferry::scheduler {

// Whether the scheduler's signals to the job of these agents reach this process.
bool is_in_step_of(const protocol::AgentOptions& agents);

// Those from which such a signal comes: the scheduler's daemon, and a wrapper that passes it on.
// Ask while this process still has its first parent.
std::set<pid_t> senders_of_step_signals();

// Whether they also reach the processes that a task has started. `tracking` is Slurm's
// ProctrackType, and `cgroup_settings` the text of its cgroup.conf.
bool signals_every_process(std::string_view tracking, std::string_view cgroup_settings);
std::string read_cgroup_settings();

}  // namespace ferry::scheduler
