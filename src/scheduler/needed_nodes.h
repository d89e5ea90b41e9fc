// The nodes whose loss makes Slurm end the job, even when they have no ranks.
#pragma once

#include <span>

#include "protocol/job_spec.h"

namespace ferry::scheduler {

// Slurm does not report whether a job has --no-kill. Unless the user says so, ferry must find the
// option on the command line, in the environment or in the batch script, and must know the job's
// command line.
void mark_needed_nodes(std::span<protocol::NodeSpec> nodes, bool assume_no_kill);

void warn_of_needed_nodes(std::span<const protocol::NodeSpec> nodes);

// Whether the #SBATCH lines that sbatch reads leave --no-kill on.
bool script_has_no_kill(std::string_view script);

bool turns_on_no_kill(std::string_view command_line);
bool may_turn_off_no_kill(std::string_view command_line);

}  // namespace ferry::scheduler
