#include "cli/slurm/steps.h"

#include <algorithm>
#include <csignal>
#include <thread>

#include "agent/contact.h"
#include "base/hostlist.h"
#include "base/text.h"
#include "base/timeouts/job.h"
#include "cli/slurm/query.h"

namespace ferry::cli::slurm {

std::string step_name_of(JobId job) {
  return "ferry-" + agent::format_job_id(job);
}

std::vector<std::string> steps_arguments(const std::string& allocation) {
  return {"squeue",
          "--all",
          "--noheader",
          "--steps",
          "--format=%i %N %j",
          "--jobs=" + job_argument(allocation)};
}

std::vector<Step> parse_steps(std::string_view output) {
  std::vector<Step> steps;
  for (const std::string_view line : split(output, "\n")) {
    const std::vector<std::string_view> words = split(line, " ");
    if (words.size() < 2 || words[0].ends_with(".batch") || words[0].ends_with(".extern")) continue;
    steps.push_back({std::string(words.size() > 2 ? words[2] : words[0]), parse_nodes(words[1]),
                     std::string(words[0])});
  }
  return steps;
}

bool lists_agents(std::string_view output, const protocol::JobSpec& spec) {
  return std::ranges::count(parse_steps(output), spec.agents.step_name, &Step::name) > 0;
}

bool has_rebooted_node(const protocol::JobSpec& spec) {
  const auto latest = [](const char* kind, const std::string& which, std::string_view field) {
    const std::string output =
        query({"env", "SLURM_TIME_FORMAT=%s", "scontrol", "show", kind, which});
    std::optional<std::int64_t> time;
    for (const std::string_view value : values_in(output, field))
      time = std::max(time, parse_number<std::int64_t>(value));
    return time;
  };
  std::vector<std::string> names;
  names.reserve(spec.nodes.size());
  for (const protocol::NodeSpec& node : spec.nodes) names.push_back(node.name);
  const auto start = latest("job", job_argument(spec.agents.allocation), "StartTime");
  return start && latest("node", compress_hostlist(names), "BootTime") > start;
}

// A child of srun cancels the step when srun dies, so both must stop before either does.
void leave_step(pid_t srun) {
  kill(-srun, SIGSTOP);
  kill(-srun, SIGKILL);
}

void await_steps(const protocol::JobSpec& spec) {
  const Instant limit = Clock::now() + timeouts::agent_sigkill;
  for (;; std::this_thread::sleep_for(timeouts::step_end_poll_interval)) {
    std::vector<std::string> cancel = {"scancel", "--quiet", "--signal=KILL"};
    const std::size_t options = cancel.size();
    for (const Step& step : parse_steps(query(steps_arguments(spec.agents.allocation)))) {
      if (step.name == spec.agents.step_name) cancel.push_back(step.id);
    }
    if (cancel.size() == options) return;
    if (Clock::now() > limit) return void(query(cancel));
  }
}

}  // namespace ferry::cli::slurm
