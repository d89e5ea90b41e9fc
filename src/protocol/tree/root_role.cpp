#include "protocol/tree/root_role.h"

#include "base/check.h"
#include "base/overloaded.h"
#include "base/timeouts/rejoin.h"

namespace ferry::protocol::tree {
namespace {

constexpr std::size_t absent_nodes_per_heartbeat = 4;
constexpr std::size_t held_questions_max = 4096;

// From this many drains on, even a whole copy in their common stall costs each only a quarter of
// it.
constexpr std::size_t drains_in_a_storm = 4;

StallReadiness readiness_for(const StallQuery& asked, const RankTable::DrainingNodes& draining) {
  const bool is_storm = draining.size() >= drains_in_a_storm;
  if (asked.stall == 0 && is_storm) return StallReadiness::storm;
  StallReadiness readiness = StallReadiness::no_other_drain;
  for (const auto& [node, stalls_ready] : draining) {
    if (node == asked.asker) continue;
    if (stalls_ready < asked.stall)
      return is_storm ? StallReadiness::storm : StallReadiness::some_are_not_ready;
    readiness = StallReadiness::all_are_ready;
  }
  return readiness;
}

bool awaits_everyone(const Question& question) {
  const auto* status = std::get_if<StatusQuery>(&question.subject);
  return status != nullptr && status->awaits_everyone;
}

}  // namespace

void RootRole::check_invariants() const {
  FERRY_CHECK(job_monitor_.has_value() != state_.parent.has_value());
  FERRY_CHECK(job_monitor_ || !is_awaited());
}

void RootRole::end_term() {
  job_monitor_.reset();
  death_suspected_at_.reset();
  held_.clear();
  numbered_through_ = 0;
}

void RootRole::update(const std::vector<Identity>& dead) {
  const std::uint32_t exited = job_monitor_->rank_table().exited();
  job_monitor_->update(state_.now);
  if (job_monitor_->rank_table().exited() > exited) children_.replicate_table();
  job_monitor_->note_deaths(dead);
  number_step_signals();
  if (!state_.facts.launched && job_monitor_->rank_table().complete() &&
      !job_monitor_->expects_anyone()) {
    state_.facts.launched = true;
  }
  if (!state_.facts.ending) {
    if (const auto job_exit = job_monitor_->job_exit_on_exits())
      state_.end({.job_exit = *job_exit});
  }
  if (!state_.facts.ending) {
    if (const auto ending = check_for_loss()) state_.end(*ending);
  }
  call_roll_if_due();
  publish();
}

void RootRole::number_step_signals() {
  if (state_.spec.agents.launcher != Launcher::slurm) return;
  const bool is_whole = job_monitor_->rank_table().complete();
  if (is_whole && numbered_through_ == state_.table.sequence()) return;
  numbered_through_ = state_.table.sequence();
  const bool is_transient = !is_whole && job_monitor_->term() < state_.timing.silence;
  state_.merge(StepSignalLog{
      count_job_signals(state_.table, is_transient, state_.spec.rejoin_config.ends_with_script),
      is_whole ? find_settled(state_.table, state_.facts.step_signals.sent) : SignalCounts()});
}

// A launcher that keeps waiting has the scheduler to ask, which no firewall can make it doubt.
void RootRole::inquire(NodeId node) {
  if (node >= state_.spec.node_count() || state_.table.in_touch(node) || state_.keeps_waiting)
    return;
  const bool matters = state_.facts.ending || !job_monitor_->rank_table().complete();
  if (matters && job_monitor_->departures().take_turn(node, state_.now))
    state_.actions.emplace_back(Inquire{node});
}

// A launcher must not report the success of a job whose output it may lack.
void RootRole::hear_of(NodeId node, Finding finding, const std::optional<Ending>& ending) {
  job_monitor_->departures().note(node, finding, state_.now);
  if (!ending) return;
  JobExit job_exit = ending->job_exit;
  if (state_.is_launcher()) {
    if (job_exit.exit_status == 0 || !ending->was_taken) return;
    job_exit.reason +=
        "; this launcher was out of touch, and another command has had the last output";
  }
  state_.end({.job_exit = job_exit});
  heard_of_dismissal_ |= ending->was_taken;
}

void RootRole::publish() {
  RootBroadcast root_broadcast = state_.root_broadcast;
  root_broadcast.attended = children_.has_launcher();
  root_broadcast.extremes = children_.extremes_in_subtree();
  root_broadcast.next_parent = state_.table.lowest_open();
  root_broadcast.replaced = state_.table.replaced().latest();
  root_broadcast.ranks_accounted = job_monitor_->rank_table().accounted();
  if (job_monitor_->rank_table().complete())
    root_broadcast.root_candidates = job_monitor_->root_candidates();
  state_.adopt(root_broadcast);
  if (!state_.facts.ending || state_.dismissed_at) return;
  state_.facts.ending->told_launcher |= root_broadcast.attended;
  if (!root_broadcast.attended) job_monitor_->note_settled_ranks(*state_.facts.ending);
  if (!state_.facts.ending->is_final)
    state_.facts.ending->missing_output =
        job_monitor_->describe_missing_output(*state_.facts.ending);
  if (!state_.facts.ending->is_abandoned) unabandoned_at_ = state_.now;
  if (!may_dismiss()) return void(state_.facts.ending->is_abandoned = is_abandoned());

  if (!state_.facts.ending->is_final) make_final(*state_.facts.ending);
  // Nobody could give the status to a launcher that missed it and found the agents gone.
  if (root_broadcast.attended && !children_.launcher_has_final_ending()) return;
  state_.facts.ending->was_taken |= root_broadcast.attended;
  root_broadcast.dismissed = true;
  state_.adopt(root_broadcast);
}

void RootRole::make_final(Ending& ending) {
  if (ending.job_exit.exit_status == 0)
    ending.job_exit = job_monitor_->job_exit_on_lost_output(ending).value_or(ending.job_exit);
  ending.has_missed_ranks &=
      !job_monitor_->rank_table().complete() && !job_monitor_->rest_is_gone();
  ending.is_final = true;
  children_.replicate_table();
}

void RootRole::call_roll() {
  state_.root_broadcast.roll_call +=
      state_.random();  // random, so that an answer to another root's roll call does not match
  state_.root_broadcast.calls_retired = death_suspected_at_.has_value();
  state_.news_for_children = true;
  state_.sample();
}

std::optional<Ending> RootRole::check_for_loss() {
  // Nodes without ranks that were cut off know nothing of the moves since. A launcher would have
  // left them for a better root within a brief timeout.
  const Duration brief = state_.timing.brief_loss;
  const bool is_informed =
      job_monitor_->time_with_ranks() >= brief ||
      (state_.root_broadcast.attended && state_.now - state_.launcher_came_at >= brief);
  if (death_is_proved() ||
      (!state_.is_leaf() && is_informed && job_monitor_->has_lost_rank_to_death())) {
    if (!state_.root_broadcast.attended && !state_.is_launcher() &&
        job_monitor_->may_have_missed_the_end())
      return Ending{job_monitor_->job_exit_in_ignorance(), !has_nothing_to_tell()};
    // A launcher that every node refuses may be behind a firewall, while the job goes on.
    const bool may_be_shut_out =
        state_.is_launcher() && job_monitor_->departures().rests_on_refusals();
    return Ending{job_monitor_->job_exit_on_loss(), !may_be_shut_out};
  }
  if (!state_.is_leaf() && job_monitor_->has_lost_rank_in_vote(state_.launcher_lost_at))
    return Ending{job_monitor_->job_exit_on_loss()};
  const Duration missing = job_monitor_->longest_missing(state_.facts.launched);
  if (missing < state_.timing.loss) return std::nullopt;
  if (state_.excused_at && state_.now - *state_.excused_at < state_.timing.loss)
    return std::nullopt;
  if (const auto hosting = job_monitor_->time_with_ranks()) {
    // When the first hosts return from a partition, the other hosts get a full timeout to return
    // too.
    return *hosting < state_.timing.loss ? std::nullopt
                                         : std::optional(Ending{job_monitor_->job_exit_on_loss()});
  }

  // If no rank is in touch, this part of the tree may be the one that is cut off from a healthy
  // job, so it waits longer. An attached launcher is told sooner, once it has had time to find a
  // better root.
  const bool waited = state_.root_broadcast.attended
                          ? state_.now - state_.launcher_came_at >= state_.timing.loss
                          : state_.is_launcher() || missing >= state_.timing.rejoin_timeout;
  if (!waited || state_.keeps_waiting) return std::nullopt;
  return Ending{job_monitor_->job_exit_on_loss(), false};
}

// Whether the job needed nothing more from this part when that was cut off from the launcher and
// the hosts. A part that knows of no rank at all is left to has_outlived_the_job().
bool RootRole::has_nothing_to_tell() const {
  return state_.launcher_lost_at && job_monitor_->rank_table().exited() > 0 &&
         job_monitor_->has_done_its_part() && lost_launcher_with_a_host();
}

bool RootRole::is_close_to_job_exit() const {
  return state_.is_root() && !state_.facts.ending && job_monitor_->time_with_ranks() &&
         job_monitor_->longest_missing(state_.facts.launched) > state_.timing.loss / 2;
}

// The dead node may have moved its ranks away just before it died. So the loss is proved only if
// all other nodes have reported after a short grace period, and none of them has the ranks. What
// they said before a rank went missing proves nothing about that rank.
bool RootRole::death_is_proved() {
  if (!job_monitor_->loss_is_certain(state_.facts.launched)) {
    death_suspected_at_.reset();
    return false;
  }
  const auto& absences = job_monitor_->rank_table().absences();
  if (!death_suspected_at_ || !std::ranges::includes(suspected_, absences)) {
    suspected_ = absences;
    death_suspected_at_ = state_.now;
    death_roll_called_ = false;
  }
  if (death_roll_called_) return children_.roll_call_answered();
  if (state_.now - *death_suspected_at_ >= state_.timing.death_grace) {
    death_roll_called_ = true;
    call_roll();
  }
  return false;
}

bool RootRole::may_dismiss() const {
  if (state_.root_broadcast.attended || state_.is_launcher())
    return state_.facts.ending->is_final || !job_monitor_->awaits_anyone(*state_.facts.ending);
  if (state_.has_given_up() || has_kept_output_long_enough()) return true;
  const bool has_saved_all =
      !job_monitor_->has_output() && state_.now - unabandoned_at_ >= state_.timing.silence;
  return has_saved_all || heard_of_dismissal_ || has_outlived_the_job() || is_left_behind();
}

// An orphan has lost its launcher too, and needs time to find it again.
bool RootRole::has_kept_output_long_enough() const {
  const Instant lost_for_good =
      state_.launcher_lost_at ? *state_.launcher_lost_at + 2 * state_.timing.silence : Instant();
  return state_.now - std::max(state_.ended_at, lost_for_good) >= state_.spec.unattended_timeout;
}

// Whether the hosts died in this member's sight while the job had no launcher. They cannot then
// have left with the job's end.
bool RootRole::has_the_only_status() const {
  const bool had_launcher =
      state_.facts.ending->told_launcher ||
      state_.launcher_lost_at >= state_.now - job_monitor_->term() - state_.timing.silence;
  return !had_launcher && !state_.retired && !state_.woke_at && job_monitor_->saw_a_host_die();
}

// Whether all other agents have gone, and this part of the job has slept through that or has
// nothing to tell. A launcher that still runs has found it by then. A part with nothing to tell
// waits for silent agents only as long as it searches for them.
bool RootRole::has_outlived_the_job() const {
  const bool is_empty = job_monitor_->rank_table().accounted() == 0;
  if (is_empty && has_the_only_status()) return false;
  if (is_empty && state_.now - state_.ended_at >= state_.timing.rejoin_timeout) return true;
  if (state_.now - state_.ended_at < state_.timing.silence || !job_monitor_->rest_is_gone())
    return false;
  if (is_empty || !state_.woke_at) return is_empty;
  const bool has_slept_through_launcher =
      state_.ended_at >= *state_.woke_at && state_.launcher_lost_at >= state_.woke_at;
  return job_monitor_->lead_in_hosts(*state_.facts.ending) <= 0 &&
         (has_slept_through_launcher || !job_monitor_->has_output());
}

// Whether this part of the job was cut off or has missed the dismissal, so that no launcher will
// attach to it.
bool RootRole::is_left_behind() const {
  const Duration wait =
      job_monitor_->rest_is_gone() ? state_.timing.brief_loss : state_.timing.loss;
  if (state_.launcher_lost_at && state_.now - *state_.launcher_lost_at < wait) return false;
  if (job_monitor_->has_output()) return false;
  if (state_.facts.ending->told_launcher && state_.now - state_.ended_at >= wait &&
      !job_monitor_->awaits_anyone(*state_.facts.ending)) {
    return true;
  }
  if (!state_.launcher_lost_at) return false;
  const std::ptrdiff_t lead = job_monitor_->lead_in_hosts(*state_.facts.ending);
  const std::ptrdiff_t in_touch = std::ranges::count_if(
      state_.table.rows(), [](const auto& entry) { return entry.second.record.in_touch; });
  // The launcher may have died with the hosts, and then the greater part keeps the status.
  const auto machines = std::ranges::count(state_.spec.nodes, false, &NodeSpec::is_vacant);
  if (lead > 0 || (lead == 0 && 2 * in_touch >= machines)) return false;
  return lost_launcher_with_a_host();
}

// Whether this part was cut off from the launcher and from other hosts, and finds those gone.
// The greater part waits for `ferry attach` even then.
bool RootRole::is_abandoned() const {
  if (state_.root_broadcast.attended || state_.is_launcher() || !state_.launcher_lost_at)
    return false;
  if (state_.now - state_.ended_at < 2 * state_.timing.silence) return false;
  if (!job_monitor_->knows_a_dead_host() || job_monitor_->saw_a_host_die()) return false;
  const std::ptrdiff_t lead = job_monitor_->lead_in_hosts(*state_.facts.ending);
  return lost_launcher_with_a_host() && (lead < 0 || (lead == 0 && job_monitor_->rest_is_gone()));
}

// And the job ended at about that time.
bool RootRole::lost_launcher_with_a_host() const {
  const Duration margin = state_.timing.loss + 2 * state_.timing.silence;
  return job_monitor_->lost_host_between(
      std::max(*state_.launcher_lost_at, state_.ended_at) - margin,
      *state_.launcher_lost_at + 2 * state_.timing.silence);
}

void RootRole::name_absentees() {
  if (!state_.facts.launched || state_.facts.ending || !state_.table.hosts_ranks()) return;
  const std::size_t enough = state_.actions.size() + absent_nodes_per_heartbeat;
  for (NodeId step = 0; step < state_.spec.node_count() && state_.actions.size() < enough; ++step) {
    absentee_cursor_ = (absentee_cursor_ + 1) % state_.spec.node_count();
    if (state_.spec.nodes[absentee_cursor_].is_vacant()) continue;
    // A new agent might become the root, and would not know which ranks its node had.
    if (absentee_cursor_ < state_.self.node && job_monitor_->misses_ranks_of(absentee_cursor_))
      continue;
    if (job_monitor_->silence_of(absentee_cursor_) >= state_.patience.silence()) {
      state_.actions.emplace_back(describe_absence(absentee_cursor_));
    }
  }
}

Absent RootRole::describe_absence(NodeId node) const {
  return {node, state_.table.incarnations_of(node), state_.table.replaced().latest(),
          state_.job_ledger.entries_about(node)};
}

void RootRole::hold(Question question) {
  if (held_.size() >= held_questions_max) return;
  const auto is_repeated = [&](const Held& held) {
    return held.question.id == question.id && held.question.route == question.route;
  };
  if (awaits_everyone(question) && std::ranges::any_of(held_, is_repeated)) return;
  const bool needs_roll_call = std::holds_alternative<StatusQuery>(question.subject);
  held_.push_back({std::move(question), state_.now, needs_roll_call});
  if (needs_roll_call) call_roll_if_due();
}

// A new roll call voids the answers to the last. In a slow job none would then ever be complete.
void RootRole::call_roll_if_due() {
  const auto awaits_last = [](const Held& held) {
    return awaits_everyone(held.question) && !held.needs_roll_call;
  };
  if (std::ranges::none_of(held_, &Held::needs_roll_call) ||
      std::ranges::any_of(held_, awaits_last))
    return;
  for (Held& held : held_) held.needs_roll_call = false;
  call_roll();
}

bool RootRole::is_overdue(const Held& held) const {
  return state_.now - held.since >=
         (awaits_everyone(held.question) ? timeouts::slow_roll_call : state_.timing.answer);
}

std::vector<Answer> RootRole::take_answers() {
  std::vector<Answer> answers;
  std::erase_if(held_, [&](const Held& held) {
    auto content = try_to_answer(held);
    if (!content) return is_overdue(held);
    answers.push_back({held.question.route, held.question.id, std::move(*content)});
    return true;
  });
  return answers;
}

// Delays an answer for a moment while the table is known to be changing.
std::optional<Answer::Content> RootRole::try_to_answer(const Held& held) {
  using Content = std::optional<Answer::Content>;
  const RankTable& rank_table = job_monitor_->rank_table();
  const auto all_have_answered = [&] {
    return !held.needs_roll_call && children_.roll_call_answered();
  };
  const auto must_wait = [&](bool with_roll_call) {
    const bool is_calm = rank_table.complete() && !job_monitor_->expects_anyone() &&
                         (!with_roll_call || all_have_answered());
    return !is_calm && !is_overdue(held);
  };
  const auto cluster_view = [&](ClusterViewQuery) -> Content {
    if (must_wait(false)) return std::nullopt;
    return state_.table.views(state_.spec.node_count());
  };
  const auto status = [&](StatusQuery) -> Content {
    if (must_wait(true)) return std::nullopt;
    Overview overview = state_.overview(rank_table);
    overview.all_have_answered = all_have_answered();
    overview.is_settled = rank_table.complete() && overview.all_have_answered;
    return overview;
  };
  const auto place = [&](const placement::Request& asked) -> Content {
    if (must_wait(false)) return std::nullopt;
    return placer_.answer(state_.spec, asked, state_.table.views(state_.spec.node_count()),
                          state_.now);
  };
  const auto locate = [&](const Locate& asked) -> Content {
    if (asked.rank >= state_.spec.rank_count() || !rank_table.entries()[asked.rank].host)
      return std::nullopt;
    RankView view = rank_table.entries()[asked.rank].view;
    view.amid_moves = rank_table.has_moves();
    view.amid_freezes = rank_table.has_freezes();
    return view;
  };
  const auto confirm = [&](const Confirm& asked) -> Content {
    const NodeTable::Row* row = state_.table.find(asked.reporter);
    if (row == nullptr || row->record.version < asked.version) return std::nullopt;
    return Confirmed{};
  };
  const auto stall = [&](const StallQuery& asked) -> Content {
    const StallReadiness readiness = readiness_for(asked, rank_table.draining_nodes());
    const bool is_final = asked.stall == 0 || readiness == StallReadiness::all_are_ready ||
                          readiness == StallReadiness::no_other_drain;
    if (!is_final && state_.now - held.since < state_.timing.answer) return std::nullopt;
    return readiness;
  };
  return std::visit(Overloaded{cluster_view, status, locate, confirm, stall, place},
                    held.question.subject);
}

}  // namespace ferry::protocol::tree
