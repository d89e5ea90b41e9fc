#include "scheduler/left_over_step.h"

#include <algorithm>

#include "scheduler/slurm/commands.h"
#include "scheduler/steps.h"

namespace ferry::scheduler {
namespace {

// Prints "0", the node's name, and its listening TCP ports as four hexadecimal digits each.
constexpr const char* list_ports =
    R"(ports=$(sed -n 's/.*:\(....\) 0*:0000 0A .*/\1/p' /proc/net/tcp*) && echo 0 "$SLURMD_NODENAME" $ports)";

Result<bool> lack_listeners(const protocol::JobSpec& spec, const std::vector<std::string>& names) {
  const protocol::AgentOptions step{.allocation = spec.agents.allocation,
                                    .step_name = "ferry-probe",
                                    .munge_socket = std::nullopt};
  const std::string output =
      FERRY_TRY(ask(output_of(step_command(names, step, {"/bin/sh", "-c", list_ports}).arguments)));
  const auto rows = slurm::rows_of_jobs(output);
  return std::ranges::all_of(spec.nodes, [&](const protocol::NodeSpec& node) {
    const auto denies = [&](const std::vector<std::string_view>& words) {
      return words.size() >= 2 && words[1] == node.name &&
             std::ranges::count(words, fmt::format("{:04X}", node.address.port)) == 0;
    };
    return std::ranges::count(names, node.name) == 0 || std::ranges::any_of(rows, denies);
  });
}

}  // namespace

Result<bool> is_step_left_over(const protocol::JobSpec& spec) {
  if (!FERRY_TRY(has_rebooted_node(spec))) return false;
  const std::string jobs = FERRY_TRY(ask(
      slurm::command({"squeue", "--noheader", "--all", slurm::user_option(), "--format=%A %N"})));
  bool is_listed = false;
  std::vector<std::string> allocated;
  std::set<std::string> elsewhere;  // in what may be second allocations of this job
  for (const auto& words : slurm::rows_of_jobs(jobs)) {
    if (words.size() < 2) continue;
    const bool is_first = words[0] == spec.agents.allocation;
    is_listed |= is_first;
    for (const std::string& name : slurm::parse_nodes(words[1])) {
      if (std::ranges::count(spec.nodes, name, &protocol::NodeSpec::name) == 0) continue;
      is_first ? allocated.push_back(name) : void(elsewhere.insert(name));
    }
  }
  for (const std::string& name : allocated) elsewhere.erase(name);
  return is_listed && elsewhere.empty() &&
         (allocated.empty() || FERRY_TRY(lack_listeners(spec, allocated)));
}

}  // namespace ferry::scheduler
