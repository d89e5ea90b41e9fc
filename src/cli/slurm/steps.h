// The steps of an allocation, as Slurm's controller lists them.
#pragma once

#include <set>

#include "net/socket.h"

namespace ferry::cli::slurm {

struct Step {
  std::string name;
  std::set<std::string> nodes;  // where it began, whether or not it still has a process there
};

std::string step_name_of(JobId job);

std::vector<std::string> steps_arguments(const std::string& allocation);

// Leaves out the batch script, and the step that holds logins.
std::vector<Step> parse_steps(std::string_view output);

// Whether the output names a step that carries agents of the job.
bool lists_agents(std::string_view output, const protocol::JobSpec& spec);

}  // namespace ferry::cli::slurm
