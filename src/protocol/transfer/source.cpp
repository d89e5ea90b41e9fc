#include "protocol/transfer/source.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/overloaded.h"

namespace ferry::protocol::transfer {
namespace {

move::Source::Plan named_after(const Member& first, move::Source::Plan plan) {
  plan.rank = first.rank;
  plan.from.epoch = first.epoch;
  return plan;
}

}  // namespace

Source::Source(move::Source::Plan plan, std::vector<Members> groups, move::Timing timing,
               Instant now)
    : roster_(std::move(groups), timing.retry),
      timing_(timing),
      move_(named_after(roster_.groups().at(0).at(0), std::move(plan)), timing, now) {
  advance(now);
}

std::vector<Source::Action> Source::take_actions() {
  FERRY_CHECK(!has_consented_ || step_ >= Step::sealed);
  FERRY_CHECK(!roster_.is_empty() || step_ == Step::resuming);
  FERRY_CHECK((flush_ends_ != never) == (step_ == Step::flushing));
  return std::exchange(actions_, {});
}

// ---- The steps.

void Source::advance(Instant now) {
  for (bool has_changed = true; has_changed;) {
    std::vector<move::Source::Action> actions = move_.take_actions();
    for (auto& action : actions) translate(std::move(action), now);
    has_changed = !actions.empty() || take_next_step(now);
  }
}

// Ends the present step, if no rank that still goes is awaited in it.
bool Source::take_next_step(Instant now) {
  if (step_ == Step::resuming) {
    if (resuming_.empty()) move_.on_resumed_at_source(now);
    return false;
  }
  if (!awaited_.empty() || awaits_poll_ || awaits_copy_) return false;
  switch (step_) {
    case Step::polling:
      step_ = Step::preparing;
      move_.on_inspected(survey_->first, std::move(survey_->second), now);
      survey_.reset();
      return true;
    case Step::flushing:
      flush_ends_ = never;
      move_.on_flushed(0, 0, now);
      // A rank with a twin stops only at its next MPI call. The others run on until then, because
      // the work that they would leave undone could not start until the twins have finished.
      stop_ranks(Step::stopping_twins);
      return true;
    case Step::stopping_twins:
      stop_ranks(Step::stopping_others);
      return true;
    case Step::stopping_others:
      // Only now: a rank that still runs could change the files and memory that it shares.
      step_ = Step::capturing;
      actions_.emplace_back(Capture{});
      return true;
    case Step::copying:
      // Only now: the seal has the ranks' fences, and other ranks' fences then wait for the vote.
      step_ = Step::sealing;
      actions_.emplace_back(Seal{});
      return true;
    default:
      return false;
  }
}

void Source::stop_ranks(Step step) {
  step_ = step;
  for (const Rank rank : roster_.going_ranks()) {
    if (with_twins_.contains(rank) != (step == Step::stopping_twins)) continue;
    awaited_.insert(rank);
    actions_.emplace_back(Stop{rank});
  }
}

void Source::translate(move::Source::Action action, Instant now) {
  using Move = move::Source;
  std::visit(
      Overloaded{
          [&](move::Send& send) { forward(std::move(send)); },
          [&](Move::Inspect&) { actions_.emplace_back(Survey{}); },
          [&](Move::Flush&) {
            step_ = Step::flushing;
            flush_ends_ = now + timing_.flush;
            for (const Rank rank : roster_.going_ranks()) {
              awaited_.insert(rank);
              actions_.emplace_back(Flush{rank});
            }
          },
          [](Move::Freeze&) {},
          [&](Move::Copy&) {
            step_ = Step::copying;
            awaits_poll_ = awaits_copy_ = true;
            actions_.emplace_back(Poll{});
            actions_.emplace_back(Copy{});
          },
          [&](Move::ResumeAtSource&) {
            step_ = Step::resuming;
            flush_ends_ = never;
            roster_.stop_notices();
            for (const GroupIndex group : roster_.going()) resume(group);
          },
          [&](Move::KillSourceCopy&) { actions_.emplace_back(Retire{roster_.going_ranks()}); },
          [&](Move::Locate&) { actions_.emplace_back(Locate{roster_.going_ranks().at(0)}); },
          [&](auto& other) { actions_.emplace_back(other); },
      },
      action);
}

void Source::on_surveyed(move::MemoryNeeds memory, Bytes requirements, Instant) {
  if (step_ != Step::surveying) return;
  step_ = Step::polling;
  survey_.emplace(memory, std::move(requirements));
  awaits_poll_ = true;
  actions_.emplace_back(Poll{});
}

void Source::on_polled(Instant now) {
  awaits_poll_ = false;
  advance(now);
}

void Source::on_streams_open(Instant now) {
  move_.on_streams_open(now);
  advance(now);
}

void Source::on_precopied(Instant now) {
  move_.on_precopied(now);
  advance(now);
}

void Source::replay(Instant now) {
  move_.replay(now);
  advance(now);
}

void Source::on_replayed(const std::set<Rank>& with_twins, Instant now) {
  if (move_.replaying()) with_twins_ = with_twins;
  move_.on_replayed(now);
  advance(now);
}

void Source::proceed(Instant now) {
  move_.proceed(now);
  advance(now);
}

void Source::on_flushed(Rank rank, std::uint32_t channels, std::uint32_t markers, Instant now) {
  if (step_ != Step::flushing || awaited_.erase(rank) == 0) return;
  flushed_[rank] = {channels, markers};
  advance(now);
}

void Source::on_stopped(Rank rank, Instant now) {
  if (step_ != Step::stopping_twins && step_ != Step::stopping_others) return;
  awaited_.erase(rank);
  advance(now);
}

void Source::on_captured(Instant now) {
  if (step_ != Step::capturing) return;
  move_.on_frozen(now);
  advance(now);
}

void Source::on_sent(Instant now) {
  awaits_copy_ = false;
  advance(now);
}

void Source::on_sealed(Instant now) {
  if (step_ != Step::sealing) return;
  step_ = Step::sealed;
  move_.on_copied(now);
  advance(now);
}

// The ranks commit in one step, so one that has arrived speaks for all.
void Source::on_located(Rank rank, Epoch epoch, Instant now) {
  const std::optional<GroupIndex> group = roster_.group_of(rank);
  if (!group || roster_.find_drop(*group)) return;
  const Members& members = roster_.groups()[*group];
  if (epoch > std::ranges::find(members, rank, &Member::rank)->epoch)
    move_.on_located(move_.plan().from.epoch + 1, now);
  advance(now);
}

void Source::tick(Instant now) {
  if (now >= flush_ends_) drop_unflushed(now);
  move_.tick(now);
  advance(now);
  if (roster_.is_notice_due(now) && step_ > Step::polling) tell_destination(Notice{true});
}

// ---- Groups that stay.

void Source::abort(std::string reason, move::RetryPolicy retry_policy, Instant now) {
  move_.abort(std::move(reason), retry_policy, now);
  advance(now);
}

void Source::drop(Rank rank, std::string reason, move::RetryPolicy retry_policy, Instant now) {
  const Drop drop{roster_.group_of(rank).value(), std::move(reason), retry_policy};
  if (roster_.find_drop(drop.group)) return;
  if (!may_drop()) return abort(drop.reason, retry_policy, now);
  roster_.drop_here(drop, now);
  leave_behind(drop, now);
  advance(now);
}

void Source::drop_unflushed(Instant now) {
  const double seconds = to_seconds(timing_.flush);
  for (const Rank rank : std::set(awaited_)) {
    drop(rank, fmt::format("rank {} did not answer for {:g} s; is it stopped?", rank, seconds),
         move::RetryPolicy::none, now);
  }
}

void Source::leave_behind(const Drop& drop, Instant now) {
  for (const Rank rank : roster_.ranks_of(drop.group)) awaited_.erase(rank);
  resume(drop.group);
  if (roster_.is_empty()) move_.abort(drop.reason, drop.retry_policy, now);
}

void Source::resume(GroupIndex group) {
  resuming_.insert(group);
  actions_.emplace_back(Resume{group});
}

void Source::on_resumed(GroupIndex group, Instant now) {
  resuming_.erase(group);
  advance(now);
}

// ---- Messages.

void Source::receive(NodeId from, const Message& message, Instant now) {
  if (from != move_.plan().destination) return;
  // Before the body, so that a consent never names a group that the destination's Ready left out.
  for (const Drop& drop : message.drops) {
    if (may_drop() && roster_.hear_drop(drop)) leave_behind(drop, now);
  }
  if (const auto* news = std::get_if<move::ToSource>(&message.body))
    move_.receive(from, *news, now);
  advance(now);
  if (const auto* notice = std::get_if<Notice>(&message.body)) {
    ++notices_;
    if (notice->wants_answer && may_drop()) tell_destination(Notice{});
  }
}

void Source::hear_witness(NodeId from, const move::FromWitness& message, Instant now) {
  move_.receive(from, message, now);
  advance(now);
}

void Source::forward(move::Send send) {
  auto* body = std::get_if<move::ToDestination>(&send.message.body);
  if (body == nullptr) {
    actions_.emplace_back(std::move(send));
    return;
  }
  if (std::holds_alternative<move::Consent>(*body)) {
    has_consented_ = true;
    roster_.stop_notices();
  }
  tell_destination(std::move(*body));
}

void Source::tell_destination(decltype(Message::body) body) {
  notices_ += std::holds_alternative<Notice>(body) ? 1 : 0;
  Message message{move_.plan().id, std::move(body), roster_.drops()};
  if (std::get_if<move::Prepare>(std::get_if<move::ToDestination>(&message.body)))
    message.groups = roster_.groups();
  actions_.emplace_back(Send{move_.plan().destination, std::move(message)});
}

std::vector<move::Outcome> Source::outcomes() const {
  std::vector<move::Outcome> outcomes;
  for (GroupIndex group = 0; group < roster_.groups().size(); ++group) {
    for (const auto& [rank, epoch] : roster_.groups()[group]) {
      move::Outcome& outcome = outcomes.emplace_back(move_.outcome());
      const auto flush = flushed_.find(rank);
      const Flushed flushed = flush == flushed_.end() ? Flushed() : flush->second;
      if (const Drop* drop = roster_.find_drop(group)) {
        outcome.ending = flush == flushed_.end() ? move::Ending::refused : move::Ending::aborted;
        outcome.reason = drop->reason;
        outcome.retry_policy = drop->retry_policy;
      }
      outcome.rank = rank;
      outcome.epoch = epoch + (outcome.ending == move::Ending::committed ? 1 : 0);
      outcome.channels = flushed.channels;
      outcome.control_messages = flushed.markers;
    }
  }
  outcomes.front().control_messages += move_.outcome().control_messages + notices_;
  return outcomes;
}

}  // namespace ferry::protocol::transfer
