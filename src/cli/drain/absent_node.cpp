#include "cli/drain/absent_node.h"

#include <set>
#include <thread>

#include "agent/drained_boot.h"
#include "base/refusal.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/rejoin.h"
#include "cli/rejoin/agent_restart.h"
#include "cli/status/inquiry.h"
#include "net/callee_state.h"
#include "protocol/ledger/holds.h"
#include "protocol/roll/view.h"

namespace ferry::cli {
namespace {

namespace ledger = protocol::ledger;

// A node that is out of touch may have been given a rank since it last reported.
bool all_ranks_are_elsewhere(const move::ClusterView& known, NodeId node) {
  std::set<Rank> found;
  for (const auto& [report, in_touch] : known.nodes) {
    for (const protocol::RankSpan& span : report.ranks) {
      if (span.exited || (in_touch && report.node != node))
        std::ranges::copy(span.ranks(), std::inserter(found, found.end()));
    }
    if (!in_touch) continue;
    for (const protocol::MoveReport& move : report.moves) {
      if (move.destination == node) return false;
      if (move.phase == protocol::MovePhase::resume) found.insert(move.rank);
    }
  }
  return found.size() == known.rank_count;
}

// A new agent is invited within seconds.
Result<> drain_once_joined(const Contact& contact, NodeId node, const move::HoldOrder& order,
                           Instant limit, Result<move::Completion>& completion) {
  const Instant until = std::min(limit, Clock::now() + timeouts::agent_rejoin);
  for (;; std::this_thread::sleep_for(timeouts::rejoin_poll_interval)) {
    completion = dispatch(contact, {{node, order}}, limit).at(node);
    if (completion || net::is_refusal(completion.error())) return {};
    if (!failed_as(completion, ErrorKind::job_not_served) || Clock::now() > until) break;
  }
  return fail("{}; it may be returning to the job, so drain it again", completion.error().message);
}

// They are confirmed as a roll's entries are, and together, since that takes several calls on every
// node of the job. An agent that has read one may have renewed it since.
Result<> write_holds(Contact contact, std::span<const NodeId> nodes, ledger::Party party,
                     bool is_in_last_boot = false) {
  const Instant limit = Clock::now() + timeouts::status_any;
  std::map<NodeId, ledger::Hold> holds;
  for (int confirmations = 0; confirmations < protocol::roll::views_to_confirm;) {
    if (Clock::now() > limit)
      return fail("it does not answer, and the job has not confirmed the order; drain it again");
    const auto overview = FERRY_TRY(inquire_and_update(contact, {.awaits_everyone = true}));
    ledger::Ledger known;
    known.merge(overview.ledger_entries);
    confirmations = overview.is_settled ? confirmations + 1 : 0;
    for (const NodeId node : nodes) {
      const auto fresh = set_from_outside(known, node, contact.nodes[node].generation(), party);
      ledger::Hold& hold = holds.try_emplace(node, fresh).first->second;
      if (const protocol::NodeReport& last = overview.nodes[node].report;
          is_in_last_boot && hold.agent == 0)
        std::tie(hold.agent, hold.boot, hold.allocation) =
            std::tie(last.incarnation, last.boot, last.allocation);
      if (!hold.supersedes(known.hold(node, party.holder))) continue;
      confirmations = 0;
      const protocol::LaunchRequest request = protocol::WriteLedger{hold};
      std::ignore = ask_in_touch(contact, overview, net::Topic::launch, encode(request));
    }
  }
  return {};
}

// A hold ends with the boot in which an agent first reads it. So a node that has rebooted is
// brought back now, and its next reboot opens it as usual.
Result<> forestall_return(const Contact& contact, NodeId node, const move::HoldOrder& order,
                          Instant limit, Result<move::Completion>& completion) {
  if (failed_as(completion, ErrorKind::job_not_served))
    return drain_once_joined(contact, node, order, limit, completion);
  if (!net::is_refusal(completion.error())) return {};
  const protocol::JobSpec spec = FERRY_TRY(fetch_spec(contact));
  if (spec.agents.launcher != protocol::Launcher::ssh || !spec.rejoin_config.automatic) return {};
  const std::uint64_t boot =
      FERRY_TRY(fetch_cluster_view(contact, limit)).nodes.at(node).report.boot;
  net::Loop loop;
  net::Timer deadline(loop);
  const Result<pid_t> started = await<pid_t>(loop, [&](auto done) {
    if (limit != never) deadline.at(limit, [done] { done(fail("timed out")); });
    return restart_agent(loop, spec, contact.credentials, restart_command(spec, node, boot), done);
  });
  if (!started && started.error().message.find(agent::refusal_without_reboot) != std::string::npos)
    return write_holds(contact, std::array{node}, order.party, true);
  return drain_once_joined(contact, node, order, limit, completion);
}

}  // namespace

bool is_drained_already(const Contact& contact, NodeId node, Instant limit, Error& silence) {
  const auto known = fetch_cluster_view(contact, limit);
  if (!known || !all_ranks_are_elsewhere(*known, node)) return false;
  const protocol::NodeSummary& report = known->nodes.at(node).report;
  if (report.cordon == protocol::Cordon::open && report.ranks.empty())
    silence.message += "; it has no ranks, but takes some if it comes back: drain it again then";
  return report.cordon == protocol::Cordon::drained;
}

std::map<NodeId, Error> keep_absent_nodes_closed(const Contact& contact,
                                                 std::span<const NodeId> nodes,
                                                 const move::HoldOrder& order, Instant limit,
                                                 Completions& calls) {
  if (nodes.empty() || order.drain.move_options.dry_run) return {};
  // The scheduler's watch drains each new agent itself, if that is still due.
  const Result<> written = order.party.holder == ledger::Holder::scheduler
                               ? Result<>()
                               : write_holds(contact, nodes, order.party);
  std::map<NodeId, Error> failures;
  for (const NodeId node : nodes) {
    const Result<> held =
        written ? forestall_return(contact, node, order, limit, calls.at(node)) : written;
    if (!held) failures.emplace(node, held.error());
  }
  return failures;
}

}  // namespace ferry::cli
