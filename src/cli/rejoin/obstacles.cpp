#include "cli/rejoin/obstacles.h"

#include "agent/contact.h"
#include "cli/launch/own_host.h"
#include "scheduler/queue.h"

namespace ferry::cli {
namespace {

// A step ends with its srun, so that must not run on another node that may lose power.
std::string find_obstacle_to_srun(const protocol::JobSpec& spec, NodeId node) {
  for (const NodeId own : nodes_on_this_host(spec.nodes)) {
    if (own == node || !spec.nodes[own].why_it_must_stay_on().empty()) continue;
    return fmt::format(
        "its new agent would end with {}, which may lose power; give this command where `ferry "
        "run` was started",
        spec.nodes[own].name);
  }
  return "";
}

}  // namespace

Result<std::set<std::string>> allocated_nodes(const protocol::JobSpec& spec) {
  if (spec.agents.launcher != protocol::Launcher::slurm) return {};
  return scheduler::ask(scheduler::nodes_of(spec.agents.allocation));
}

std::string find_obstacle(const protocol::JobSpec& spec, NodeId node,
                          const std::set<std::string>& allocated) {
  const std::string& name = spec.nodes.at(node).name;
  const std::string rejoin = "ferry rejoin --job " + agent::format_job_id(spec.id);
  if (spec.agents.launcher == protocol::Launcher::none)
    return fmt::format("start `ferry agent` or `{}` there", rejoin);
  if (spec.agents.launcher != protocol::Launcher::slurm) return "";
  if (allocated.contains(name) || !spec.nodes[node].allocation.empty())
    return find_obstacle_to_srun(spec, node);
  return fmt::format(
      "it is not in the job's allocation; run `sbatch --nodelist={} --wrap '{}'`, with the CPUs "
      "and the time that it needs",
      name, rejoin);
}

}  // namespace ferry::cli
