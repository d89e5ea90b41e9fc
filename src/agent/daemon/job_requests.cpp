// An agent's answers to the commands that ask about its job.
#include "agent/boot.h"
#include "agent/daemon/job_parts.h"
#include "agent/request.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/job.h"
#include "base/timeouts/rejoin.h"
#include "image/local/disks.h"
#include "net/tunnels.h"

namespace ferry::agent {

void Job::Parts::serve_commands() {
  commands.subscribe<protocol::LaunchRequest>(
      net::Topic::launch, [this](Caller caller, const protocol::LaunchRequest& request) {
        if (const auto connection = caller.lock()) reply(*connection, answer(request, *connection));
      });
  commands.subscribe<protocol::StatusRequest>(
      net::Topic::status,
      [this](Caller caller, protocol::StatusRequest request) { tell_status(caller, request); });
  commands.subscribe<protocol::HistoryRequest>(net::Topic::history, [this](Caller caller, auto) {
    if (const auto connection = caller.lock())
      connection->send(net::Topic::history, tree.history());
  });
  commands.subscribe<protocol::StopRequest>(net::Topic::stop,
                                            [this](Caller caller, const auto& request) {
                                              tree.order_stop(request.job_exit);
                                              if (const auto connection = caller.lock())
                                                connection->send_bytes(net::Topic::stop, {});
                                            });
}

protocol::LaunchReply Job::Parts::replace(const protocol::ledger::Replacement& replacement) {
  if (auto objection = tree.replace(replacement)) return protocol::Declined{*objection};
  const protocol::NodeSpec& machine = replacement.machine;
  const std::string& old = machine.former.back().name;
  const std::string text = machine.is_vacant() ? old + " has been given back"
                           : old.empty()       ? machine.name + " has been borrowed"
                                               : machine.name + " has taken the place of " + old;
  tree.record(Note{Note::Kind::replaced, text, true});
  return protocol::Accepted{};
}

protocol::LaunchReply Job::Parts::answer(const protocol::LaunchRequest& request,
                                         const net::Connection& connection) {
  if (std::holds_alternative<protocol::Dismiss>(request)) return dismiss();
  if (std::holds_alternative<protocol::Stay>(request)) return stay();
  if (std::holds_alternative<protocol::Ping>(request))
    return protocol::Serving{.this_job = true,
                             .replacements = spec.count_replacements(),
                             .has_ended = ending && !tree.has_given_up(),
                             .misses_ranks = misses_ranks(),
                             .has_running_rank = !ending && ranks.any_alive(),
                             .root = spec.nodes.at(tree.root()).address};
  if (std::holds_alternative<protocol::AskBoot>(request))
    return protocol::Boot{boot_number(), context.incarnation,
                          drain_on_sigterm || is_shutdown_scheduled(),
                          moves.holds().boot_of(Holder::roll), moves.holds().describe()};
  if (const auto* order = std::get_if<protocol::Replace>(&request))
    return replace(order->replacement);
  if (const auto* note = std::get_if<protocol::WriteLedger>(&request)) {
    std::visit([this](const auto& entry) { tree.write(entry); }, note->entry);
    return protocol::Accepted{};
  }
  if (std::holds_alternative<protocol::AskSpec>(request)) return spec;
  if (std::holds_alternative<protocol::AskAddresses>(request)) return tell_addresses();
  if (std::holds_alternative<protocol::AskDisks>(request))
    return protocol::Disks{
        image::local::describe_disks().map(encode<image::local::Disks>).value_or(Bytes())};
  if (const auto* question = std::get_if<protocol::AskInterfaces>(&request))
    return link_broker.paths().tell_interfaces(question->asker);
  if (const auto* trial = std::get_if<protocol::TryPath>(&request))
    return protocol::PathTried{net::ends_at_callee(connection.socket()), trial->padding};
  if (const auto* claim = std::get_if<protocol::ClaimWatch>(&request)) return grant(*claim);
  if (const auto* setting = std::get_if<protocol::SetNodeTimeout>(&request)) {
    tree.set_node_timeout(setting->node_timeout);
    return protocol::Accepted{};
  }
  if (const auto* down = std::get_if<protocol::NodesDown>(&request)) {
    for (const NodeId node : down->nodes) tree.note_down(node);
    return protocol::Accepted{};
  }
  return protocol::Declined{"its agent already serves this job"};
}

// During the launch, the ranks have yet to be counted.
bool Job::Parts::misses_ranks() const {
  return tree.has_given_up() ||
         (!tree.sees_every_rank() && (rejoins || tree.guess_overview().facts.launched));
}

protocol::LaunchReply Job::Parts::grant(protocol::ClaimWatch claim) {
  const bool prevails = claim.takes_over || (claim.acts && !watch.acts);
  if (!prevails && claim.watch != watch.watch && Clock::now() < watch_claimed_until)
    return protocol::WatchClaimed{false};
  watch = claim;
  watch_claimed_until = Clock::now() + timeouts::watch_claim;
  return protocol::WatchClaimed{true};
}

protocol::Addresses Job::Parts::tell_addresses() const {
  protocol::Addresses known;
  for (const protocol::NodeSpec& node : spec.nodes)
    known.ips.push_back(net::last_found_ip(context.loop, node.address));
  return known;
}

// `ferry watch` has seen that Slurm has suspended an allocation of the job.
protocol::LaunchReply Job::Parts::stay() {
  if (spec.agents.launcher == protocol::Launcher::slurm) tree.excuse_silence();
  return protocol::Accepted{};
}

protocol::LaunchReply Job::Parts::dismiss() const {
  if (!moves.is_drained()) return protocol::Declined{"it is not drained"};
  on_over();
  return protocol::Accepted{};
}

void Job::Parts::tell_status(const Caller& caller, protocol::StatusRequest request) {
  tree.collect_status(request, [caller](const protocol::StatusReply& status) {
    if (const auto connection = caller.lock()) connection->send(net::Topic::status, status);
  });
}

}  // namespace ferry::agent
