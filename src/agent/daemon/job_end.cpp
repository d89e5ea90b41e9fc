// How a job ends on one node, and what the agent does when it is told to exit.
#include <algorithm>
#include <csignal>

#include "agent/daemon/job_parts.h"
#include "agent/stop_handover.h"
#include "agent/tree/time_limit.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/job.h"
#include "base/timeouts/network.h"
#include "scheduler/cluster.h"

namespace ferry::agent {
namespace {

// A rank whose move may have committed may have finished elsewhere.
bool has_running_rank(const protocol::NodeReport& node) {
  return std::ranges::any_of(node.ranks, [&](const protocol::RankReport& rank) {
    return !rank.exited && std::ranges::none_of(node.moves, [&](const protocol::MoveReport& move) {
      return move.rank == rank.rank && move.source == node.node &&
             (move.in_doubt || move.phase >= protocol::MovePhase::commit);
    });
  });
}

}  // namespace

void Job::Parts::keep_time_limit() {
  if (!spec.time_limit) return;
  time_limit.after(spec.time_limit->length - spec.time_limit->used,
                   [this] { stop_if_unfinished(); });
}

// Only a rank of its own shows a node that the job has not ended while it was cut off or paused.
void Job::Parts::stop_if_unfinished() {
  if (ending) return;
  if (has_running_rank(own_report())) return tree.order_stop(job_exit_at(*spec.time_limit));
  time_limit.after(timeouts::heartbeat_interval_max, [this] { stop_if_unfinished(); });
}

// Slurm's SIGTERM, as at a time limit, says nothing about this node's disks.
void Job::Parts::note_risk() {
  if (!drain_on_sigterm || spec.agents.launcher != protocol::Launcher::slurm)
    home_service.note_risk(spec.id, moves.is_at_risk());
}

// The ledger has the holds of nodes whose agents have left, too. A roll may reboot or reinstall.
// A store names the machine that its files have left, which may have been replaced since.
std::set<std::string> Job::Parts::nodes_at_risk() const {
  using protocol::ledger::Holder;
  protocol::ledger::Ledger ledger;
  ledger.merge(tree.guess_overview().ledger_entries);
  std::vector holders{Holder::health, Holder::roll, Holder::other_roll};
  if (spec.agents.launcher != protocol::Launcher::slurm) holders.push_back(Holder::sigterm);
  std::set<std::string> names;
  for (NodeId node = 0; node < spec.node_count(); ++node) {
    if (std::ranges::none_of(holders, [&](Holder each) { return ledger.is_held(node, each); }))
      continue;
    names.insert(spec.nodes[node].name);
    for (const auto& machine : spec.nodes[node].former) names.insert(machine.name);
  }
  return names;
}

void Job::Parts::end() {
  ending = true;
  check_contact_later();
  invitations.clear();
  if (drain_on_sigterm || has_had_jobs_sigterm()) finish_soon();
  note_risk();
  moves.end();
  arrivals_awaited_until = Clock::now() + timeouts::rank_sigkill;
  if (is_stopped_by_command() && ranks.is_in_grace()) ranks.grant_grace(default_grace_end);
  ranks.end_all(grace_for(spec, tree.ending()));
  if (drain_on_sigterm) moves.rescue_output();
  leave_if_finished();
}

void Job::Parts::leave_if_finished() {
  if (!ending || leaving || ranks.any_alive()) return;
  // A rank that this node has voted for may yet arrive, and must then get its SIGTERM.
  if (moves.has_arrivals() && Clock::now() < arrivals_awaited_until)
    return arrivals_timer.after(timeouts::rank_end_poll_interval, [this] { leave_if_finished(); });
  if (!has_tried_home && !moves.stores().empty()) return bring_files_home();
  home_service.note_ranks_gone(spec.id);
  if (!output.settled()) return;
  leaving = true;
  tree.leave([this] {
    if (tree.may_have_missed_stop() && spec.agents.launcher != protocol::Launcher::stand_in)
      hand_stop_over({spec.name, context.credentials, spec.nodes}, tree.launcher());
    finish();
  });
}

// The first nodes' agents stay meanwhile, since the root dismisses nobody before all have left.
void Job::Parts::bring_files_home() {
  if (homeward) return;
  home_service.note_first_nodes_at_risk(spec.id, nodes_at_risk());
  homeward = home_service.bring_back(spec.id, moves.stores(), [this] {
    has_tried_home = true;
    leave_if_finished();
  });
}

// Slurm sends its SIGTERM to the launcher too, and the ranks get that one.
void Job::Parts::take_launchers_signal(int number) {
  if (number != SIGTERM || !ranks.is_in_grace()) ranks.signal_all(number);
}

bool Job::Parts::has_had_jobs_sigterm() {
  return ranks.step_signals().numbered().of(SIGTERM) > 0;
}

// A node of a second allocation has had no SIGTERM itself. It must not outlast the first.
void Job::Parts::take_step_signals(const protocol::tree::StepSignalLog& log) {
  const bool has_sigterm = log.sent.of(SIGTERM) > ranks.step_signals().numbered().of(SIGTERM);
  if (has_sigterm && ranks.any_alive() && !ranks.is_in_grace()) grant_kill_wait();
  ranks.step_signals().on_news(log);
  if (has_sigterm && ending && !quitting) finish_soon();
}

// Slurm's SIGTERM may have been a mere warning, and `ferry stop` does not wait for long.
bool Job::Parts::is_stopped_by_command() const {
  return tree.ending() && tree.ending()->job_exit.reason == protocol::reason_of_stop_command;
}

// Few ranks need the site's KillWait, so only their agents trouble Slurm's controller for it.
void Job::Parts::grant_kill_wait() {
  const Instant now = Clock::now();
  default_grace_end = now + timeouts::slurm_kill_wait;
  ranks.grant_grace(default_grace_end);
  kill_wait_timer.after(timeouts::slurm_kill_wait / 3, [this, now] {
    if (!ranks.any_alive()) return;
    kill_wait_question =
        scheduler::settings()(context.loop, [this, now](Result<scheduler::Settings> settings) {
          if (settings && settings->kill_wait > timeouts::slurm_kill_wait &&
              !is_stopped_by_command())
            ranks.grant_grace(now + settings->kill_wait);
        });
  });
}

void Job::Parts::quit(int signal_number) {
  const bool is_under_slurm = spec.agents.launcher == protocol::Launcher::slurm;
  if (is_under_slurm && signal_number == SIGTERM) grant_kill_wait();
  if (ending) moves.rescue_output();
  if (ending) return finish_soon();
  if (signal_number == SIGTERM && !spec.native) return start_drain_on_sigterm();
  if (is_under_slurm) return;  // it is meant for the ranks
  if (ranks.reports().empty()) return on_over();
  finish_soon();
  tree.stop_job({protocol::exit_stopped_by_ferry,
                 fmt::format("the agent of node {} got SIG{} while it hosted ranks",
                             spec.nodes[context.self].name, sigabbrev_np(signal_number))});
}

void Job::Parts::start_drain_on_sigterm() {
  if (drain_on_sigterm) return;
  note_risk();
  drain_on_sigterm.emplace(context, ranks, tree, moves, [this] {
    if (!ending) on_over();
  });
}

// Without this deadline, output that no launcher takes would keep the agent alive for a day.
void Job::Parts::finish_soon() {
  quitting = true;
  // Agents that quit together have all said so by then.
  quit_question.after(timeouts::agent_quit / 2, [this] { ask_whether_others_stay(); });
  quit_deadline.after(timeouts::agent_quit, [this] {
    ranks.is_in_grace() && ranks.any_alive() ? finish_soon() : save_and_finish();
  });
}

// A node that has given up may not know how the job has ended.
void Job::Parts::save_and_finish(Instant limit) {
  if (!moves.close_rescue() && Clock::now() < limit)
    return quit_deadline.after(timeouts::output_tick, [this, limit] { save_and_finish(limit); });
  std::set<Rank> kept;
  for (const protocol::RankReport& report : ranks.reports()) kept.insert(report.rank);
  for (const Rank rank : moves.rescued_ranks()) kept.erase(rank);
  quit_deadline.after(timeouts::output_save, [this] { finish(others_stay); });
  output.save_before_quitting(kept, !others_stay && !tree.has_given_up(),
                              [this] { finish(others_stay); });
}

void Job::Parts::ask_whether_others_stay() {
  tree.request_cluster_view([this](const std::vector<protocol::NodeView>& nodes) {
    others_stay = std::ranges::any_of(nodes, [](const protocol::NodeView& node) {
      return node.in_touch && !node.report.quitting;
    });
  });
}

void Job::Parts::finish(bool leaves_early) {
  contact_check.cancel();
  // On a shared file system the contact is also that of the nodes that may be going on. But
  // this node may have restored it after the job's end, before it knew that it was cut off.
  using enum ContactPublisher::Removal;
  const bool others_go_on =
      leaves_early || tree.has_given_up() || (!moves.rescued_ranks().empty() && !output.settled());
  contact.remove(others_go_on ? if_restored : always, on_over);
}

}  // namespace ferry::agent
