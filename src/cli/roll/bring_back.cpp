#include "cli/roll/bring_back.h"

#include "cli/drain/other_jobs.h"
#include "cli/moves/dispatch.h"
#include "cli/rejoin/agent_restart.h"
#include "cli/rejoin/obstacles.h"
#include "cli/rejoin/second_allocation.h"
#include "protocol/ledger/holds.h"
#include "scheduler/cluster.h"

namespace ferry::cli {
namespace {

using protocol::JobSpec;
using protocol::Launcher;

// Slurm also shows a reboot that has been requested, and has not begun.
Result<> check_is_in_service(const std::string& name) {
  const auto states = FERRY_TRY(scheduler::ask(scheduler::states_of({&name, 1})));
  if (!states.contains(name)) return fail("Slurm has no node {}", name);
  if (states.at(name).in_service) return {};
  return fail("its state in Slurm is '{}'", states.at(name).text);
}

Result<protocol::Boot> ask_boot(const Contact& contact, const JobSpec& spec, NodeId node) {
  const auto reply =
      FERRY_TRY(ask_agent(spec.nodes[node].address, contact.credentials, protocol::AskBoot{}));
  if (const auto* boot = std::get_if<protocol::Boot>(&reply)) return *boot;
  return fail("its agent does not serve the job");
}

// The agent joins drained, so it does no harm on a node that has yet to reboot.
Result<> start_agent(const Contact& contact, const JobSpec& spec, NodeId node) {
  const std::string& name = spec.nodes[node].name;
  const std::set<std::string> allocated = FERRY_TRY(allocated_nodes(spec));
  if (spec.agents.launcher == Launcher::slurm && !allocated.contains(name)) {
    if (!spec.rejoin_config.automatic) FERRY_TRY(request_machine(spec, node, name));
    return fail("Slurm has yet to start its allocation");
  }
  if (const std::string obstacle = find_obstacle(spec, node, allocated); !obstacle.empty())
    return fail("it has no agent; {}", obstacle);
  net::Loop loop;
  FERRY_TRY(await<pid_t>(loop, [&](auto done) {
    return restart_agent(loop, spec, contact.credentials, restart_command(spec, node), done);
  }));
  return {};
}

// A stand-in node is no more than its agent.
bool has_rebooted(const protocol::Boot& boot, const protocol::ledger::RollStep& step,
                  Launcher launcher) {
  if (launcher == Launcher::stand_in) return boot.agent != step.agent;
  if (generation_of(boot.agent) != generation_of(step.agent)) return true;
  return boot.number != step.boot && boot.number != boot.first_in_roll;
}

}  // namespace

Result<> start_missing_agent(const Contact& contact, NodeId node) {
  const JobSpec spec = FERRY_TRY(fetch_spec(contact));
  if (ask_boot(contact, spec, node)) return {};
  if (spec.agents.launcher == Launcher::slurm)
    FERRY_TRY(check_is_in_service(spec.nodes[node].name));
  return start_agent(contact, spec, node);
}

Result<std::string> bring_back(const Contact& contact,
                               const protocol::roll::Rollout::BringBack& order) {
  const NodeId node = order.step.node;
  const JobSpec spec = FERRY_TRY(fetch_spec(contact));
  if (spec.agents.launcher == Launcher::slurm)
    FERRY_TRY(check_is_in_service(spec.nodes[node].name));
  Result<protocol::Boot> boot = ask_boot(contact, spec, node);
  if (!boot) {
    FERRY_TRY(start_agent(contact, spec, node));
    boot = FERRY_TRY(ask_boot(contact, spec, node));
  }
  if (boot->ends_soon) return fail("it is about to shut down");
  if (order.needs_reboot && !has_rebooted(*boot, order.step, spec.agents.launcher))
    return fail("it has not rebooted");
  const Contact current{contact.name, contact.credentials, spec.nodes};
  // Slurm has just said that it does not want the node.
  using enum protocol::ledger::Holder;
  const move::ReleaseOrder release{{{scheduler}, {roll, order.term}}};
  const move::Completion released = FERRY_TRY(dispatch(current, {{node, release}}, never).at(node));
  if (!released.failure.empty()) return fail("{}", released.failure);
  reopen_spares_of_other_jobs(current, node);
  // That hold ends by itself, and the next turn may need the room.
  if (released.why_closed == reason_of(health)) return fail("{}", released.why_closed);
  return released.why_closed;
}

}  // namespace ferry::cli
