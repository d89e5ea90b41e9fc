#include "scheduler/steps.h"

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/hostlist.h"
#include "base/text.h"
#include "base/timeouts/job.h"
#include "base/timeouts/rejoin.h"
#include "scheduler/slurm/commands.h"

namespace ferry::scheduler {
namespace {

bool is_listed(std::string_view id) {
  return !id.ends_with(".batch") && !id.ends_with(".extern");
}

// The controller lists the shell of salloc by itself.
bool has_only_shell(const Steps& steps) {
  return std::ranges::all_of(steps.listed,
                             [](const Step& step) { return step.id.ends_with(".interactive"); });
}

Steps parse_steps(std::string_view output) {
  Steps steps;
  for (const auto& words : slurm::rows_of_jobs(output)) {
    if (words.size() < 2 || !is_listed(words[0])) continue;
    steps.listed.push_back({std::string(words.size() > 2 ? words[2] : words[0]),
                            slurm::parse_nodes(words[1]), std::string(words[0])});
  }
  return steps;
}

Steps parse_managed_steps(std::string_view output) {
  Steps steps;
  for (const std::string_view line : split(output, "\n")) {
    const auto ids = slurm::values_in(line, "StepId");
    const auto nodes = slurm::values_in(line, "NodeList");
    const auto names = slurm::values_in(line, "Name");
    if (ids.empty() || nodes.empty() || !is_listed(ids[0])) continue;
    steps.listed.push_back({std::string(names.empty() ? ids[0] : names[0]),
                            slurm::parse_nodes(nodes[0]), std::string(ids[0])});
  }
  steps.is_in_doubt = has_only_shell(steps);
  return steps;
}

// squeue asks for the steps of all jobs, and the controller names a step manager only to whoever
// asks about one job.
Question<Steps> managed_steps(const std::string& allocation, const Steps& in_doubt) {
  const auto scontrol =
      slurm::command({"scontrol", "--oneliner", "show", "step", slurm::job_argument(allocation)});
  return [=](net::Loop& loop, Hear<Steps> hear) {
    return scontrol(loop, [in_doubt, hear = std::move(hear)](const Result<std::string>& output) {
      hear(output ? parse_managed_steps(*output) : in_doubt);
    });
  };
}

Question<std::optional<std::int64_t>> latest_time(const char* kind, const std::string& which,
                                                  const char* field) {
  return read_as<std::optional<std::int64_t>>(
      slurm::command({"scontrol", "show", kind, which}), [field](std::string_view output) {
        std::optional<std::int64_t> time;
        for (const std::string_view value : slurm::values_in(output, field))
          time = std::max(time, parse_number<std::int64_t>(value));
        return time;
      });
}

}  // namespace

bool Steps::has(std::string_view name) const {
  return std::ranges::count(listed, name, &Step::name) > 0;
}

Question<Steps> steps_of(const std::string& allocation) {
  const auto squeue = slurm::squeue_about(allocation, {"--steps", "--format=%i %N %j"});
  return follow_up(read_as<Steps>(squeue, parse_steps), [allocation](const Result<Steps>& steps) {
    if (!steps || !has_only_shell(*steps)) return Question<Steps>();
    const auto judge = [listed = steps->listed](std::string_view job) {
      return Steps{listed, slurm::has_step_manager(job)};
    };
    return follow_up(read_as<Steps>(slurm::description_of(allocation), judge),
                     [allocation](const Result<Steps>& judged) {
                       return judged && judged->is_in_doubt ? managed_steps(allocation, *judged)
                                                            : Question<Steps>();
                     });
  });
}

// A list that has the step which asks is the step manager's own.
Result<Steps> sure_steps_of(const std::string& allocation, const std::string& node) {
  Steps steps = FERRY_TRY(ask(steps_of(allocation)));
  if (!steps.is_in_doubt) return steps;
  const protocol::AgentOptions own{.allocation = allocation, .step_name = "ferry-steps"};
  const StepCommand step =
      step_command(std::array{node}, own,
                   {"scontrol", "--oneliner", "show", "step", slurm::job_argument(allocation)});
  steps = parse_managed_steps(FERRY_TRY(ask(output_of(step.arguments))));
  if (std::erase_if(steps.listed, [&](const Step& each) { return each.name == own.step_name; }) ==
      0)
    return fail("the node that manages the allocation's steps lists none");
  return steps;
}

Result<std::vector<std::string>> await_variables_of_step(const std::string& allocation,
                                                         const std::string& name) {
  for (const Instant limit = Clock::now() + timeouts::agent_start; Clock::now() < limit;
       std::this_thread::sleep_for(timeouts::borrow_retry_min)) {
    const Steps steps = FERRY_TRY(ask_patiently(steps_of(allocation)));
    const auto step = std::ranges::find(steps.listed, name, &Step::name);
    if (step == steps.listed.end()) continue;
    const std::string number = step->id.substr(step->id.rfind('.') + 1);
    return std::vector{"SLURM_STEP_ID=" + number, "SLURM_STEPID=" + number};
  }
  return fail("Slurm does not list the step {} of job {}", name, allocation);
}

Result<bool> has_rebooted_node(const protocol::JobSpec& spec) {
  std::vector<std::string> names;
  names.reserve(spec.nodes.size());
  for (const protocol::NodeSpec& node : spec.nodes) {
    if (!node.is_vacant()) names.push_back(node.name);
  }
  const auto start =
      FERRY_TRY(ask(latest_time("job", slurm::job_argument(spec.agents.allocation), "StartTime")));
  const auto boot = FERRY_TRY(ask(latest_time("node", compress_hostlist(names), "BootTime")));
  return start && boot > start;
}

// A child of srun cancels the step when srun dies, so both must stop before either does.
void leave_step(pid_t srun) {
  kill(-srun, SIGSTOP);
  kill(-srun, SIGKILL);
}

Result<bool> await_steps(const protocol::JobSpec& spec, const std::function<bool()>& must_stay) {
  const Instant limit = Clock::now() + timeouts::agent_sigkill;
  for (;; std::this_thread::sleep_for(timeouts::step_end_poll_interval)) {
    const Steps steps = FERRY_TRY(ask(steps_of(spec.agents.allocation)));
    if (!steps.has(spec.agents.step_name) || must_stay()) return false;
    if (Clock::now() <= limit) continue;
    std::vector<std::string> cancel = {"scancel", "--quiet", "--signal=KILL"};
    for (const Step& step : steps.listed) {
      if (step.name == spec.agents.step_name) cancel.push_back(step.id);
    }
    FERRY_TRY(ask(slurm::order(cancel)));
    return true;
  }
}

}  // namespace ferry::scheduler
