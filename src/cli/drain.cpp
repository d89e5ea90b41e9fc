// ferry drain: empties nodes, and succeeds only when they may lose power.
#include <set>
#include <thread>

#include "base/refusal.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/rejoin.h"
#include "cli/moves/interrupt_notice.h"
#include "cli/moves/options.h"
#include "cli/moves/other_jobs.h"
#include "cli/moves/summary.h"
#include "cli/moves/this_host.h"
#include "cli/rejoin/agent_restart.h"
#include "cli/seconds.h"
#include "cli/subcommands.h"
#include "protocol/drain/deadline.h"

namespace ferry::cli {
namespace {

struct DrainOptions : MoveArguments {
  bool no_wait = false;
  bool stay_on = false;
  std::optional<double> deadline_seconds;
};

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

// A node that was drained may well have lost power already. Any other has not heard the order.
bool is_drained_already(const Contact& contact, NodeId node, Instant limit, Error& silence) {
  const auto known = fetch_cluster_view(contact, limit);
  if (!known || !all_ranks_are_elsewhere(*known, node)) return false;
  const protocol::NodeSummary& report = known->nodes.at(node).report;
  if (report.cordon == protocol::Cordon::open && report.ranks.empty())
    silence.message += "; it has no ranks, but takes some if it comes back: drain it again then";
  return report.cordon == protocol::Cordon::drained;
}

// A new agent is invited within seconds, and joins as an open spare.
Result<> drain_once_joined(const Contact& contact, NodeId node, const move::DrainOrder& order,
                           Instant limit, Result<move::Completion>& completion) {
  const Instant until = std::min(limit, Clock::now() + timeouts::agent_rejoin);
  for (;; std::this_thread::sleep_for(timeouts::rejoin_poll_interval)) {
    completion = dispatch(contact, {{node, order}}, limit).at(node);
    if (completion || completion.error().error_number == ECONNREFUSED) return {};
    if (!failed_as(completion, ErrorKind::job_not_served) || Clock::now() > until) break;
  }
  return fail("{}; it may be returning to the job, so drain it again", completion.error().message);
}

// A drained node that has rebooted would soon be brought back, and would then take ranks. So it is
// brought back now, and drained.
Result<> forestall_return(const Contact& contact, NodeId node, const move::DrainOrder& order,
                          Instant limit, Result<move::Completion>& completion) {
  if (order.move_options.dry_run) return {};
  if (failed_as(completion, ErrorKind::job_not_served))
    return drain_once_joined(contact, node, order, limit, completion);
  if (completion.error().error_number != ECONNREFUSED) return {};
  const protocol::JobSpec spec = FERRY_TRY(fetch_spec(contact));
  if (spec.agents.launcher != protocol::Launcher::ssh || !spec.rejoin_config.automatic) return {};
  const std::uint64_t boot =
      FERRY_TRY(fetch_cluster_view(contact, limit)).nodes.at(node).report.boot;
  net::Loop loop;
  net::Timer deadline(loop);
  (void)await<pid_t>(loop, [&](auto done) {
    if (limit != never) deadline.at(limit, [done] { done(fail("timed out")); });
    return restart_agent(loop, spec, contact.credentials, restart_command(spec, node, boot), done);
  });
  return drain_once_joined(contact, node, order, limit, completion);
}

void add_state(const protocol::NodeSpec& node, const move::DrainOrder& order,
               const std::string& need_of_other_job, Summary& summary) {
  const bool is_drained = order.wait && !order.move_options.dry_run;
  const std::string state = fmt::format("{} {} drained", node.name,
                                        is_drained                   ? "is"
                                        : order.move_options.dry_run ? "can be"
                                                                     : "is being");
  std::string reason = node.why_it_must_stay_on();
  if (reason.empty()) reason = need_of_other_job;
  if (!reason.empty()) return summary.add_must_stay_on(node.name, state, reason);
  summary.add_remark(is_drained ? state + ", and may lose power" : state);
}

void drain(const Contact& contact, std::span<const NodeId> nodes, move::DrainOrder order,
           Instant limit, Summary& summary) {
  // All nodes are cordoned first, so that none of them sends its ranks to another of them.
  if (nodes.size() > 1 && !order.move_options.dry_run) {
    const Instant began = Clock::now();
    Duration wait = timeouts::cordon;
    if (const auto deadline = order.move_options.deadline)
      wait = std::min(wait, protocol::drain::patience_within(*deadline));
    dispatch(contact, to_each(nodes, move::CordonOrder{}), began + wait);
    order.move_options.deadline_doubt = Clock::now() - began;
  }
  Completions completions = order.move_options.dry_run
                                ? dispatch_dry_run(contact, nodes, order, limit)
                                : dispatch(contact, to_each(nodes, order), limit);
  auto needs_of_other_jobs = find_needs_of_other_jobs(contact, nodes, limit);
  for (auto& [node, completion] : completions) {
    if (!completion && is_drained_already(contact, node, limit, completion.error())) {
      if (const Result<> kept_away = forestall_return(contact, node, order, limit, completion);
          !kept_away) {
        completion = tl::unexpected(kept_away.error());
      } else if (!completion) {
        summary.add_if_unanswered(contact.nodes[node].name, completion.error());
        completion = move::Completion{};
      }
    }
    if (summary.add(contact, node, completion))
      add_state(contact.nodes[node], order, needs_of_other_jobs[node], summary);
  }
}

Result<> check_usage(const DrainOptions& options) {
  if (!options.here && options.operands.empty())
    return fail("name a NODE to drain, or give --here");
  return options.check_here();
}

Result<int> run(const DrainOptions& options) {
  Summary summary(options.json, options.stay_on);
  if (const Result<> usage = check_usage(options); !usage)
    return give_up(exit_bad_usage, usage.error());
  auto move_options = options.move_options(options.here ? "ferry drain --here" : "ferry drain");
  if (!move_options) return give_up(exit_bad_usage, move_options.error());
  if (options.deadline_seconds) {
    const auto deadline = checked_seconds("--deadline", *options.deadline_seconds);
    if (!deadline) return give_up(exit_bad_usage, deadline.error());
    move_options->deadline = *deadline;
  }
  if (options.here) {
    if (!options.dry_run) explain_interrupts("each job's drain", "NAME");
    drain_this_host({*move_options, !options.no_wait}, options.limit(), summary);
    return summary.print();
  }
  const auto contact = find_job(options.job);
  if (!contact) return summary.print_failure(contact.error());
  const auto nodes = find_nodes(*contact, options.operands);
  const auto only = find_nodes(*contact, options.to);
  if (!nodes || !only) return give_up(exit_bad_usage, nodes ? only.error() : nodes.error());
  if (std::ranges::find_first_of(*only, *nodes) != only->end()) {
    return give_up(exit_bad_usage, {"--to names a node that is to be drained"});
  }
  move_options->only = *only;
  if (!options.dry_run) explain_interrupts("the drain", options.job);
  drain(*contact, *nodes, {*move_options, !options.no_wait}, options.limit(), summary);
  return summary.print();
}

}  // namespace

Action declare_drain(Syntax& syntax) {
  const auto options = std::make_shared<DrainOptions>();
  syntax.operands("NODE", options->operands, Syntax::Need::optional,
                  "The nodes to empty, by name or as in node[01-04]");
  options->declare_here(syntax);
  syntax.option("--to", "NODE,...", options->to, "Move the ranks to these nodes and no others");
  // Empties the node in time, at the price of a longer stall. Off, since only the caller knows when
  // the power goes. Give it for a reclaim notice. See journal/deadlines.md.
  syntax.option("--deadline", "SECONDS", options->deadline_seconds,
                "The nodes lose power then: use a method that is done in time, and keep trying");
  options->declare_move_options(syntax);
  // Frees the caller; the drain is no faster. Off, since status 0 then does not mean that the node
  // is empty. Turn it on in a caller with a time limit, such as Slurm's health check. See
  // journal/slurm-needed-nodes.md.
  syntax.flag("--no-wait", options->no_wait,
              "Return once the drain has begun; `ferry status` shows when the node is drained");
  // Gives status 0 for a node that the job still needs; no gain in speed. Off, since scripts switch
  // a node off on that status. Turn it on if the node only has to be empty. See
  // journal/slurm-needed-nodes.md.
  syntax.flag("--stay-on", options->stay_on,
              "The nodes will keep their power, so succeed even if the job needs them");
  options->declare_basics(syntax);
  return [options] { return run(*options); };
}

}  // namespace ferry::cli
