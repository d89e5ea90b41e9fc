// ferry undrain: calls off a drain, and lets the nodes take ranks again. A node whose agent is gone
// gets a new one.
#include "base/refusal.h"
#include "cli/drain/other_jobs.h"
#include "cli/moves/options.h"
#include "cli/moves/summary.h"
#include "cli/moves/this_host.h"
#include "cli/rejoin/agent_restart.h"
#include "cli/rejoin/obstacles.h"
#include "cli/status/inquiry.h"
#include "cli/subcommands.h"

namespace ferry::cli {
namespace {

constexpr std::size_t restarts_max = 64;  // at once

void restart_some(const Contact& contact, const protocol::JobSpec& spec,
                  std::span<const NodeId> nodes, const move::Order& order,
                  Completions& completions) {
  net::Loop loop;
  std::map<NodeId, net::Pending> restarts;
  std::vector<NodeId> joined;
  for (const NodeId node : nodes) {
    const auto done = [&, node](const Result<pid_t>& outcome) {
      if (outcome) joined.push_back(node);
      if (!outcome) completions.at(node) = fail("{}", outcome.error().message);
      restarts.erase(node);
      if (restarts.empty()) loop.stop();
    };
    restarts[node] =
        restart_agent(loop, spec, contact.credentials, restart_command(spec, node), done);
  }
  loop.run();
  // The order is answered once the root knows the new agent.
  for (auto& [node, completion] : dispatch(contact, to_each(joined, order), never))
    completions.at(node) = std::move(completion);
}

void restart_unreached(const Contact& contact, const move::Order& order, Completions& completions) {
  std::vector<NodeId> nodes;
  for (const auto& [node, completion] : completions) {
    if (!completion && completion.error().kind != ErrorKind::unanswered) nodes.push_back(node);
  }
  if (nodes.empty()) return;
  const Result<protocol::JobSpec> spec = fetch_spec(contact);
  if (!spec || spec->native) return;
  const auto allocated = allocated_nodes(*spec);
  std::erase_if(nodes, [&](NodeId node) {
    const std::string obstacle =
        allocated
            ? find_obstacle(*spec, node, *allocated)
            : "cannot learn whether it is in the job's allocation: " + allocated.error().message;
    if (!obstacle.empty()) completions.at(node).error().message += "; " + obstacle;
    return !obstacle.empty();
  });
  for (std::size_t first = 0; first < nodes.size(); first += restarts_max) {
    const std::size_t count = std::min(restarts_max, nodes.size() - first);
    restart_some(contact, *spec, std::span(nodes).subspan(first, count), order, completions);
  }
}

std::map<NodeId, move::Order> orders_to_open(const protocol::ledger::Ledger& ledger,
                                             std::span<const NodeId> nodes) {
  std::map<NodeId, move::Order> orders;
  for (const NodeId node : nodes) orders.emplace(node, move::OpenOrder{ledger.entries_about(node)});
  return orders;
}

Result<int> run_undrain(const MoveArguments& options) {
  Summary summary(options.json);
  if (const Result<> usage = options.check_here(); !usage)
    return give_up(exit_bad_usage, usage.error());
  const auto party = options.party();
  if (!party) return give_up(exit_bad_usage, party.error());
  if (options.here) {
    undrain_this_host(summary);
    return summary.print();
  }
  if (options.operands.empty())
    return give_up(exit_bad_usage, {"name a NODE to undrain, or give --here"});
  const auto contact = find_job(options.job);
  if (!contact) return summary.print_failure(contact.error());
  const auto nodes = find_nodes(*contact, options.operands);
  if (!nodes) return give_up(exit_bad_usage, nodes.error());
  const move::Order order =
      options.holder.empty() ? move::Order(move::OpenOrder{}) : move::ReleaseOrder{{*party}};
  protocol::ledger::Ledger ledger;
  if (options.holder.empty()) {
    if (const auto overview = inquire(*contact)) ledger.merge(overview->ledger_entries);
  }
  Completions completions = dispatch(
      *contact, options.holder.empty() ? orders_to_open(ledger, *nodes) : to_each(*nodes, order),
      options.limit());
  restart_unreached(*contact, order, completions);
  for (const auto& [node, completion] : completions) {
    if (!summary.add(*contact, node, completion)) continue;
    summary.add_opening(contact->nodes[node].name, completion->why_closed);
    if (ledger.is_held(node, protocol::ledger::Holder::roll))
      reopen_spares_of_other_jobs(*contact, node);
  }
  return summary.print();
}

}  // namespace

Action declare_undrain(Syntax& syntax) {
  const auto options = std::make_shared<MoveArguments>();
  syntax.operands("NODE", options->operands, Syntax::Need::optional,
                  "The nodes to open, by name or as in node[01-04]");
  options->declare_here(syntax);
  options->declare_holder(syntax);
  options->declare_basics(syntax);
  return [options] { return run_undrain(*options); };
}

}  // namespace ferry::cli
