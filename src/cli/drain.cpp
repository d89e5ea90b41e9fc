// ferry drain: empties nodes, and succeeds only when they may lose power.
#include <set>

#include "base/refusal.h"
#include "cli/drain/absent_node.h"
#include "cli/drain/forecast.h"
#include "cli/drain/other_jobs.h"
#include "cli/drain/verdict.h"
#include "cli/moves/interrupt_notice.h"
#include "cli/moves/options.h"
#include "cli/moves/summary.h"
#include "cli/moves/this_host.h"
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

// Returns the nodes that count as drained without an answer.
std::vector<NodeId> hold_absent_nodes(const Contact& contact, const move::HoldOrder& hold,
                                      Instant limit, Completions& completions, Summary& summary) {
  std::vector<NodeId> absent;
  for (auto& [node, completion] : completions) {
    if (!completion && is_drained_already(contact, node, limit, completion.error()))
      absent.push_back(node);
  }
  const auto failures = keep_absent_nodes_closed(contact, absent, hold, limit, completions);
  std::vector<NodeId> silent;
  for (const NodeId node : absent) {
    Result<move::Completion>& completion = completions.at(node);
    if (failures.contains(node)) {
      completion = tl::unexpected(failures.at(node));
    } else if (!completion) {
      summary.add_if_unanswered(contact.nodes[node].name, completion.error());
      completion = move::Completion{};
      silent.push_back(node);
    }
  }
  return silent;
}

// A node that did not answer may have returned while the others drained, and is open then.
void order_returned_nodes(const Contact& contact, const move::HoldOrder& hold, Instant limit,
                          Completions& completions) {
  std::vector<NodeId> nodes;
  for (const auto& [node, completion] : completions) {
    if (!completion && !failed_as(completion, ErrorKind::unanswered)) nodes.push_back(node);
  }
  if (nodes.empty() || completions.size() == 1) return;
  const auto known = fetch_cluster_view(contact, limit);
  if (!known) return;
  std::erase_if(nodes, [&](NodeId node) {
    const auto& [report, in_touch] = known->nodes.at(node);
    return !in_touch || report.cordon == protocol::Cordon::drained;
  });
  for (auto& [node, completion] : dispatch(contact, to_each(nodes, hold), limit))
    completions.at(node) = std::move(completion);
}

// All nodes are cordoned first, so that none of them sends its ranks to another of them.
Completions give_order(const Contact& contact, std::span<const NodeId> nodes, move::HoldOrder hold,
                       Instant limit) {
  move::MoveOptions& options = hold.drain.move_options;
  if (options.dry_run) return dispatch_dry_run(contact, nodes, hold.drain, limit);
  if (nodes.size() > 1) {
    const Instant began = Clock::now();
    dispatch(contact, to_each(nodes, move::CordonOrder{hold.party, options}),
             began + protocol::drain::wait_for_cordons(options.deadline));
    options.note_delay(Clock::now() - began);
  }
  const Instant ordered_at = Clock::now();
  Completions completions = dispatch(contact, to_each(nodes, hold), limit);
  options.note_delay(Clock::now() - ordered_at);
  order_returned_nodes(contact, hold, limit, completions);
  return completions;
}

// The nodes that may lose power as far as this job goes.
std::vector<NodeId> find_candidates(const Contact& contact, const Completions& completions) {
  std::vector<NodeId> nodes;
  for (const auto& [node, completion] : completions) {
    if (completion && completion->failure.empty() &&
        contact.nodes[node].why_it_must_stay_on().empty())
      nodes.push_back(node);
  }
  return nodes;
}

// A borrowed machine joins during the drain, at a place that was vacant or another machine's when
// the command began. It may have been given back since, like all that the command knew.
Contact with_borrowed_machines(Contact contact, const Completions& completions, Instant limit) {
  std::set<NodeId> destinations;
  for (const auto& [node, completion] : completions) {
    if (!completion) continue;
    for (const move::Outcome& outcome : completion->outcomes) {
      if (!completions.contains(outcome.destination)) destinations.insert(outcome.destination);
    }
  }
  Contact later = contact;
  const bool may_borrow =
      later.learn_from_file() || std::ranges::any_of(contact.nodes, &protocol::NodeSpec::is_vacant);
  if (destinations.empty() || !may_borrow) return contact;
  if (const auto spec = fetch_spec(later, limit)) later.nodes = spec->nodes;
  for (const NodeId node : destinations) {
    protocol::NodeSpec& place = contact.nodes.at(node) = later.nodes.at(node);
    if (place.is_vacant() && !place.former.empty()) place.name = place.former.back().name;
  }
  return contact;
}

void drain(const Contact& listed, std::span<const NodeId> nodes, const move::HoldOrder& hold,
           Instant limit, bool stay_on, Summary& summary) {
  Completions completions = give_order(listed, nodes, hold, limit);
  const Contact contact = with_borrowed_machines(listed, completions, limit);
  const std::vector<NodeId> silent = hold_absent_nodes(contact, hold, limit, completions, summary);
  const bool is_dry_run = hold.drain.move_options.dry_run;
  if (!is_dry_run && !stay_on) {
    for (std::string& line :
         drain_spares_of_other_jobs(contact, find_candidates(contact, completions),
                                    hold.party.holder == protocol::ledger::Holder::roll, limit))
      summary.add_remark(std::move(line));
  }
  std::map<NodeId, std::string> needs = find_needs_of_other_jobs(contact, nodes, limit, is_dry_run);
  const move::VerdictOrder verdict =
      hold.drain.wait && !is_dry_run
          ? move::VerdictOrder{hold.party.holder}
          : move::VerdictOrder{std::nullopt, list_duties_by_address(contact, nodes)};
  needs.merge(give_verdicts(contact, hold, verdict, silent, limit, completions));
  if (is_dry_run) add_forecast(contact, completions, hold.drain.move_options, summary);
  for (const auto& [node, completion] : completions) {
    if (summary.add(contact, node, completion))
      add_state(contact.nodes[node], hold.drain, needs[node], summary);
  }
}

Result<> check_usage(const DrainOptions& options) {
  if (!options.here && options.operands.empty())
    return fail("name a NODE to drain, or give --here");
  FERRY_TRY(options.party());
  return options.check_here();
}

Result<int> run(const DrainOptions& options) {
  const Instant began = Clock::now();
  Summary summary(options.json, options.stay_on);
  if (const Result<> usage = check_usage(options); !usage)
    return give_up(exit_bad_usage, usage.error());
  auto move_options = options.move_options(options.here ? "ferry drain --here" : "ferry drain");
  if (!move_options) return give_up(exit_bad_usage, move_options.error());
  if (options.deadline_seconds) {
    const auto seconds = checked_seconds("--deadline", *options.deadline_seconds);
    if (!seconds) return give_up(exit_bad_usage, seconds.error());
    move_options->deadline = *seconds;
  }
  if (options.here) {
    if (!options.dry_run) explain_interrupts("each job's drain", "NAME");
    drain_this_host({*move_options, !options.no_wait}, options.limit(), summary);
    return summary.print();
  }
  const auto deadline = move_options->deadline;
  const auto contact = find_job(
      options.job, never, deadline ? began + protocol::drain::patience_within(*deadline) : never);
  if (!contact) return summary.print_failure(contact.error());
  const auto nodes = find_nodes(*contact, options.operands);
  const auto only = find_nodes(*contact, options.to);
  if (!nodes || !only) return give_up(exit_bad_usage, nodes ? only.error() : nodes.error());
  if (std::ranges::find_first_of(*only, *nodes) != only->end()) {
    return give_up(exit_bad_usage, {"--to names a node that is to be drained"});
  }
  move_options->only = *only;
  move_options->note_delay(Clock::now() - began);
  if (!options.dry_run) explain_interrupts("the drain", options.job);
  drain(*contact, *nodes, {*options.party(), {*move_options, !options.no_wait}}, options.limit(),
        options.stay_on, summary);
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
  options->declare_holder(syntax);
  options->declare_basics(syntax);
  return [options] { return run(*options); };
}

}  // namespace ferry::cli
