#include "cli/slurm/steps.h"

#include <algorithm>

#include "agent/contact.h"
#include "base/text.h"
#include "cli/slurm/query.h"

namespace ferry::cli::slurm {

std::string step_name_of(JobId job) {
  return "ferry-" + agent::format_job_id(job);
}

std::vector<std::string> steps_arguments(const std::string& allocation) {
  return {"squeue", "--all", "--noheader", "--steps", "--format=%i %N %j", "--jobs=" + allocation};
}

std::vector<Step> parse_steps(std::string_view output) {
  std::vector<Step> steps;
  for (const std::string_view line : split(output, "\n")) {
    const std::vector<std::string_view> words = split(line, " ");
    if (words.size() < 2 || words[0].ends_with(".batch") || words[0].ends_with(".extern")) continue;
    steps.push_back({std::string(words.size() > 2 ? words[2] : words[0]), parse_nodes(words[1])});
  }
  return steps;
}

bool lists_agents(std::string_view output, const protocol::JobSpec& spec) {
  return std::ranges::count(parse_steps(output), spec.agents.step_name, &Step::name) > 0;
}

}  // namespace ferry::cli::slurm
