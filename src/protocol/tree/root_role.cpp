#include "protocol/tree/root_role.h"

#include "base/check.h"
#include "base/overloaded.h"

namespace ferry::protocol::tree {
namespace {

constexpr std::size_t absentees_per_heartbeat = 4;
constexpr std::size_t held_questions_max = 4096;

}  // namespace

void RootRole::check_invariants() const {
  FERRY_CHECK(judge_.has_value() != state_.parent.has_value());
  FERRY_CHECK(judge_ || !is_awaited());
}

void RootRole::end_term() {
  judge_.reset();
  death_suspected_at_.reset();
  held_.clear();
}

void RootRole::update(const std::vector<Identity>& dead) {
  const std::uint32_t exited = judge_->ledger().exited();
  judge_->update(state_.now);
  if (judge_->ledger().exited() > exited) children_.replicate_table();
  judge_->note_deaths(dead);
  if (!state_.facts.launched && judge_->ledger().complete() && !judge_->expects_anyone()) {
    state_.facts.launched = true;
  }
  if (!state_.facts.ending) {
    if (const auto verdict = judge_->verdict_on_exits()) state_.end({.verdict = *verdict});
  }
  if (!state_.facts.ending) {
    if (const auto ending = judge_loss()) state_.end(*ending);
  }
  publish();
}

void RootRole::publish() {
  Bulletin bulletin = state_.bulletin;
  bulletin.attended = children_.has_launcher();
  bulletin.least_waiting = children_.least_waiting_in_subtree();
  bulletin.ranks_accounted = judge_->ledger().accounted();
  if (judge_->ledger().complete()) bulletin.elders = judge_->elders();
  state_.adopt(bulletin);
  if (!state_.facts.ending || state_.dismissed_at) return;
  state_.facts.ending->told_launcher |= bulletin.attended;
  if (!may_dismiss()) return;

  if (state_.facts.ending->verdict.exit_status == 0) {
    state_.facts.ending->verdict =
        judge_->verdict_on_lost_output().value_or(state_.facts.ending->verdict);
  }
  bulletin.dismissed = true;
  state_.adopt(bulletin);
}

void RootRole::call_roll() {
  state_.bulletin.roll_call +=
      state_.random();  // so that no answer to another root's call fits this one
  state_.bulletin.calls_retired = death_suspected_at_.has_value();
  state_.news_for_children = true;
  state_.sample();
}

std::optional<Ending> RootRole::judge_loss() {
  if (death_is_proved()) return Ending{judge_->verdict_on_loss()};
  const Duration missing = judge_->longest_missing(state_.facts.launched);
  if (missing < state_.timing.loss) return std::nullopt;
  if (const auto hosting = judge_->time_with_ranks()) {
    // The first hosts to come back from a partition must not condemn the others.
    return *hosting < state_.timing.loss ? std::nullopt
                                         : std::optional(Ending{judge_->verdict_on_loss()});
  }

  // With no rank in sight, it may be this part of the tree that is cut off from a healthy job.
  // A launcher is told sooner, once it has had the time to find a better root.
  const bool waited = state_.bulletin.attended
                          ? state_.now - state_.launcher_came_at >= state_.timing.loss
                          : state_.is_launcher() || missing >= state_.timing.patience;
  if (!waited) return std::nullopt;
  return Ending{judge_->verdict_on_loss(), false};
}

bool RootRole::is_close_to_verdict() const {
  return state_.is_root() && !state_.facts.ending && judge_->time_with_ranks() &&
         judge_->longest_missing(state_.facts.launched) > state_.timing.loss / 2;
}

// The dead node may have handed its ranks on just before it died. So everyone else must have
// reported after a short grace, and still nobody has them.
bool RootRole::death_is_proved() {
  if (!judge_->loss_is_certain()) {
    death_suspected_at_.reset();
    return false;
  }
  if (!death_suspected_at_) {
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
  if (state_.bulletin.attended || state_.is_launcher()) return !judge_->awaits_anyone();
  if (state_.has_given_up() || state_.now - state_.ended_at >= state_.spec.unattended_timeout)
    return true;
  return is_left_behind();
}

// A part of the job that was cut off, or has missed the dismissal: nobody will come to attach to
// it.
bool RootRole::is_left_behind() const {
  if (state_.launcher_lost_at && state_.now - *state_.launcher_lost_at < state_.timing.loss)
    return false;
  if (state_.facts.ending->told_launcher && state_.now - state_.ended_at >= state_.timing.loss &&
      !judge_->awaits_anyone()) {
    return true;
  }
  if (!state_.launcher_lost_at) return false;

  // The launcher vanished together with hosts, and the job ended about then.
  const Duration margin = state_.timing.loss + 2 * state_.timing.silence;
  return judge_->lost_host_between(std::max(*state_.launcher_lost_at, state_.ended_at) - margin,
                                   *state_.launcher_lost_at + 2 * state_.timing.silence);
}

void RootRole::name_absentees() {
  if (!state_.facts.launched || state_.facts.ending || !state_.table.hosts_ranks()) return;
  const std::size_t enough = state_.actions.size() + absentees_per_heartbeat;
  for (NodeId step = 0; step < state_.spec.node_count() && state_.actions.size() < enough; ++step) {
    absentee_cursor_ = (absentee_cursor_ + 1) % state_.spec.node_count();
    if (judge_->silence_of(absentee_cursor_) >= state_.timing.silence) {
      state_.actions.emplace_back(Absent{absentee_cursor_});
    }
  }
}

void RootRole::hold(Question question) {
  if (held_.size() >= held_questions_max) return;
  const auto* survey = std::get_if<Survey>(&question.subject);
  if (survey != nullptr && survey->with_roll_call) call_roll();
  held_.push_back({std::move(question), state_.now});
}

std::vector<Answer> RootRole::take_answers() {
  std::vector<Answer> answers;
  std::erase_if(held_, [&](const Held& held) {
    const auto content = try_to_answer(held);
    if (content) answers.push_back({held.question.route, held.question.id, *content});
    return content || state_.now - held.since >= state_.timing.answer;
  });
  return answers;
}

// An answer is held back for a moment while the table is known to be in flux.
std::optional<Answer::Content> RootRole::try_to_answer(const Held& held) const {
  using Content = std::optional<Answer::Content>;
  const Ledger& ledger = judge_->ledger();
  const auto survey = [&](const Survey& asked) -> Content {
    const bool is_calm = ledger.complete() && !judge_->expects_anyone() &&
                         (!asked.with_roll_call || children_.roll_call_answered());
    if (!is_calm && state_.now - held.since < state_.timing.answer) return std::nullopt;
    return state_.overview(ledger);
  };
  const auto locate = [&](const Locate& asked) -> Content {
    if (asked.rank >= state_.spec.rank_count() || !ledger.entries()[asked.rank].host)
      return std::nullopt;
    RankView view = ledger.entries()[asked.rank].view;
    view.amid_moves = ledger.has_moves();
    return view;
  };
  const auto confirm = [&](const Confirm& asked) -> Content {
    const Table::Row* row = state_.table.find(asked.reporter);
    if (row == nullptr || row->record.version < asked.version) return std::nullopt;
    return Confirmed{};
  };
  return std::visit(Overloaded{survey, locate, confirm}, held.question.subject);
}

}  // namespace ferry::protocol::tree
