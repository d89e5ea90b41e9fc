// The steps of an allocation, as Slurm's controller lists them.
#pragma once

#include <sys/types.h>

#include <set>

#include "net/socket.h"

namespace ferry::cli::slurm {

struct Step {
  std::string name;
  std::set<std::string> nodes;  // where it began, whether or not it still has a process there
  std::string id;
};

std::string step_name_of(JobId job);

std::vector<std::string> steps_arguments(const std::string& allocation);

// Leaves out the batch script, and the step that holds logins.
std::vector<Step> parse_steps(std::string_view output);

// Whether the output names a step that carries agents of the job.
bool lists_agents(std::string_view output, const protocol::JobSpec& spec);

// A node that reboots never reports the end of its part of a step, which then stays listed for as
// long as the allocation lasts. False if Slurm does not answer.
bool has_rebooted_node(const protocol::JobSpec& spec);

// Ends an srun whose agents listen, and lets its step run on. srun would kill the whole step at any
// error on its connection to one node, whatever its options say. It must lead a process group.
void leave_step(pid_t srun);

// After the job: waits for the agents' steps to end, and cancels those that linger.
void await_steps(const protocol::JobSpec& spec);

}  // namespace ferry::cli::slurm
