#include "cli/rejoin/second_allocation.h"

#include <fmt/format.h>

#include "agent/contact.h"
#include "base/installation.h"
#include "base/log.h"

namespace ferry::cli {

std::string name_of_request(const protocol::JobSpec& spec, NodeId node) {
  return fmt::format("ferry-{}-{}", agent::format_job_id(spec.id), spec.nodes[node].name);
}

scheduler::Request request_for(const protocol::JobSpec& spec, NodeId node,
                               const std::optional<std::string>& machine, Instant ends_at) {
  const protocol::NodeSpec& place = spec.nodes[node];
  scheduler::Request request{
      .name = name_of_request(spec, node),
      .machine = machine,
      .excluded = spec.rejoin_config.excluded,
      .constraint = spec.rejoin_config.constraint,
      .cpus = place.allocated_cpus,
      .ends_at = ends_at,
      .options = spec.rejoin_config.sbatch_options,
      .command = {own_executable(), "rejoin", "--job", agent::format_job_id(spec.id)}};
  if (machine != place.name) request.command.emplace_back("--replace");
  request.command.push_back(place.name);
  for (NodeId other = 0; other < spec.node_count(); ++other) {
    if (other != node && !spec.nodes[other].is_vacant())
      request.excluded.push_back(spec.nodes[other].name);
  }
  return request;
}

Result<> request_machine(const protocol::JobSpec& spec, NodeId node, const std::string& machine) {
  const auto queue = FERRY_TRY(scheduler::ask(scheduler::queue_with(spec.agents.allocation)));
  if (queue.names.contains(name_of_request(spec, node))) return {};
  const auto job = scheduler::ask(
      scheduler::submit(request_for(spec, node, machine, queue.ends_at.value_or(never))));
  if (!job) return fail("cannot ask Slurm for {}: {}", machine, job.error().message);
  say("asked Slurm for {}, as job {}", machine, *job);
  return {};
}

}  // namespace ferry::cli
