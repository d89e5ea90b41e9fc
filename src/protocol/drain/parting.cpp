#include "protocol/drain/parting.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/check.h"
#include "base/timeouts/moves.h"

namespace ferry::protocol::drain {
namespace {

// They take from 2.5 minutes to half an hour. It is a count, so that the time for which a scheduler
// suspends the agents is no part of it.
constexpr std::uint32_t failed_recalls_while_held_max = 300;

// Each attempt to follow may stall the job, so they become rare.
bool is_time_to_follow_again(std::uint32_t failed_recalls) {
  constexpr std::uint32_t interval_max = 32;
  return std::has_single_bit(failed_recalls) || failed_recalls % interval_max == 0;
}

}  // namespace

Parting::Parting(State state, NodeId self, NodeId other, std::set<Rank> group, Recall way_back)
    : state_(state),
      self_(self),
      other_(other),
      group_(std::move(group)),
      way_back_(std::move(way_back)),
      is_gated_(way_back_.is_gated) {}

Parting Parting::at_source(NodeId self, NodeId destination, std::set<Rank> group, Recall way_back) {
  const State first = way_back.is_gated ? State::closing : State::whole;
  return {first, self, destination, std::move(group), std::move(way_back)};
}

Parting Parting::at_destination(NodeId self, NodeId source, std::set<Rank> group) {
  return {State::waiting, self, source, std::move(group), {.is_gated = true}};
}

// A rank may be in its commit, so the copy of the files may be needed.
void Parting::on_job_end() {
  const bool is_parted = state_ == State::waiting || !ahead_.empty();
  if (std::exchange(is_gated_, false)) actions_.emplace_back(OpenGate{false, is_parted});
  state_ = State::over;
}

void Parting::on_held() {
  if (!is_gated_) return;
  is_held_ = true;
  if (state_ == State::waiting) actions_.emplace_back(ReportHold{other_});
}

void Parting::on_gate_closed(bool has_worked) {
  if (state_ != State::closing) return;
  is_gated_ = has_worked;
  state_ = has_worked ? State::whole : State::over;
}

void Parting::on_left(Rank rank, Epoch epoch_there) {
  FERRY_CHECK(state_ == State::whole || state_ == State::parted || state_ == State::turning_back);
  ahead_[rank] = epoch_there;
  if (state_ == State::whole) state_ = State::parted;
}

void Parting::on_notice() {
  if (state_ == State::recalling && !has_signalled_) state_ = State::turning_forward;
}

// The ranks cannot write their state behind the gate, and the others cannot follow in time.
void Parting::on_late_signal() {
  has_signalled_ = true;
  if (must_follow()) state_ = State::turning_back;
}

void Parting::on_drain_failed() {
  if (state_ == State::parted) state_ = State::turning_back;
}

void Parting::on_recall_ended(NodeId from, const RecallEnded& answer) {
  if (!is_on_way_back() || state_ == State::turning_back || from != other_ ||
      answer.ranks != make_recall().ranks || last_answer_)
    return;
  if (!answer.failure.empty())
    actions_.emplace_back(Warn{"the way back has failed: " + answer.failure});
  if (answer.failure.empty() || !is_gated_) {
    last_answer_ = answer;
    return;
  }
  if (is_time_to_follow_again(++failed_recalls_)) state_ = State::turning_forward;
  failed_recalls_while_held_ += is_held_ ? 1 : 0;
  if (is_held_ && failed_recalls_while_held_ % failed_recalls_while_held_max == 0)
    actions_.emplace_back(StopJob{answer.failure});
}

void Parting::advance(const View& view, Instant now) {
  if (state_ == State::waiting) return advance_waiting(view);
  if (state_ == State::closing || state_ == State::over || view.has_waves || !view.leaving.empty())
    return;
  if (state_ == State::whole) return end(true);
  if (state_ == State::parted || state_ == State::turning_back) advance_parted(view);
  if (is_on_way_back()) advance_way_back(view, now);
}

void Parting::advance_parted(const View& view) {
  if (is_gated_ && !has_ranks_behind(view)) return end(false);
  if (state_ == State::parted && !(is_gated_ && view.cannot_follow)) return;
  actions_.emplace_back(Warn{"the other ranks cannot follow, so those that have left come back"});
  state_ = State::recalling;
  due_ = Instant();
}

void Parting::advance_way_back(const View& view, Instant now) {
  if (last_answer_ || (state_ == State::reporting && now >= due_)) return end_way_back(view);
  if (state_ == State::reporting) return;
  const auto is_back = [&](Rank rank) { return view.running.contains(rank); };
  if (std::ranges::all_of(ahead_ | std::views::keys, is_back)) {
    open_gates(true);
    state_ = State::reporting;
    due_ = now + timeouts::recall_report;
    return;
  }
  // A rank that is back has changed its files at both nodes, and so cannot follow any more.
  if (has_any_ahead_in(view.running)) state_ = State::recalling;
  if (state_ == State::recalling) return recall(now);
  if (has_any_ahead_in(view.arriving)) return;
  actions_.emplace_back(Warn{"the other ranks try again to follow"});
  actions_.emplace_back(FollowAgain{});
  state_ = State::parted;
}

void Parting::recall(Instant now) {
  if (now < due_) return;
  due_ = now + timeouts::move_retry;
  actions_.emplace_back(SendRecall{other_, make_recall()});
}

// A move whose report is lost is listed without its figures.
void Parting::end_way_back(const View& view) {
  CameBack came{last_answer_ ? last_answer_->outcomes : std::vector<move::Outcome>()};
  std::erase_if(came.outcomes, [](auto& each) { return each.ending != move::Ending::committed; });
  bool are_all_back = true;
  for (const Rank rank : ahead_ | std::views::keys) {
    are_all_back &= view.running.contains(rank);
    if (!view.running.contains(rank) ||
        std::ranges::count(came.outcomes, rank, &move::Outcome::rank) > 0)
      continue;
    came.outcomes.push_back({.rank = rank,
                             .source = other_,
                             .destination = self_,
                             .epoch = view.running.at(rank),
                             .ending = move::Ending::committed,
                             .last_phase = MovePhase::resume,
                             .cause = Recall::cause});
  }
  actions_.emplace_back(std::move(came));
  end(are_all_back);
}

// The source may be gone once the group is whole, so this node needs no word from it.
void Parting::advance_waiting(const View& view) {
  const auto runs_here = [&](Rank rank) { return view.running.contains(rank); };
  const auto stays_here = [&](Rank rank) {
    return (runs_here(rank) || view.exited.contains(rank)) && !view.leaving.contains(rank);
  };
  if (std::ranges::none_of(group_, runs_here)) {
    is_gated_ = false;
    state_ = State::over;
  } else if (std::ranges::all_of(group_, stays_here)) {
    end(false);
  }
}

void Parting::open_gates(bool is_copy_needless) {
  if (is_gated_) actions_.emplace_back(OpenGate{is_copy_needless});
  is_gated_ = false;
}

void Parting::end(bool is_copy_needless) {
  open_gates(is_copy_needless);
  state_ = State::over;
}

bool Parting::has_ranks_behind(const View& view) const {
  return std::ranges::any_of(group_, [&](Rank rank) { return view.running.contains(rank); });
}

bool Parting::has_any_ahead_in(const auto& ranks) const {
  return std::ranges::any_of(ahead_, [&](const auto& each) { return ranks.contains(each.first); });
}

Recall Parting::make_recall() const {
  Recall recall = way_back_;
  for (const auto& [rank, epoch] : ahead_) recall.ranks.push_back({rank, epoch});
  return recall;
}

}  // namespace ferry::protocol::drain
