// The source's part in the vote. The source resumes the rank in only three cases: it never
// consented, the destination has aborted, or neither voter can ever grant the commit. It is enough
// that one of them holds for a companion. The source kills its copy only when the destination
// reports the commit, because a destination may still abort after a grant was sent.
#include "base/check.h"
#include "protocol/move/source.h"

namespace ferry::protocol::move {

std::vector<Source::Action> Source::take_actions() {
  const auto reached = [this](Step step) { return step_ >= step && step_ <= Step::confirming; };
  FERRY_CHECK(!reached(Step::booking) || request_);
  FERRY_CHECK(!reached(Step::preparing) || destination_);
  FERRY_CHECK(!reached(Step::flushing) || (flush_began_ && !plan_.dry_run));
  FERRY_CHECK(!reached(Step::voting) || (copied_ && ready_));
  FERRY_CHECK(witnesses_tried_ <= plan_.witnesses.size() && !(invited_ && witness_));
  FERRY_CHECK(invited_ || invitation_ends_ == never);
  FERRY_CHECK(!granted_ || step_ >= Step::voting);
  FERRY_CHECK(step_ != Step::withdrawing || granted_ || witness_);
  FERRY_CHECK(done() || (outcome_.ending == Ending::committed) == (step_ == Step::confirming));
  return std::exchange(actions_, {});
}

void Source::consent_if_ready(Instant now) {
  if (step_ != Step::copying || !copied_ || !ready_) return;
  enter(Step::voting, now);
  enter(MovePhase::commit, now);
  ask();
  retry_.start(now);
}

void Source::grant() {
  if (step_ != Step::voting) return;
  granted_ = true;
  tell_destination(Grant{plan_.id});
}

void Source::abort(std::string reason, RetryPolicy retry_policy, Instant now) {
  if (step_ > Step::voting) return;
  outcome_.reason = std::move(reason);
  outcome_.retry_policy = retry_policy;
  const bool may_commit = step_ == Step::voting && (granted_ || witness_);
  may_commit ? withdraw(now) : resume_at_source(now);
}

void Source::on_companion_stayed(std::string reason, Instant now) {
  if (step_ > Step::withdrawing) return;
  if (step_ != Step::withdrawing) {
    outcome_.reason = std::move(reason);
    outcome_.retry_policy = RetryPolicy::wait;
  }
  resume_at_source(now);
}

void Source::withdraw(Instant now) {
  enter(Step::withdrawing, now);
  ask();
  retry_.start(now);
}

void Source::hear_witness(NodeId from, const FromWitness& message, Instant now) {
  ++outcome_.control_messages;
  const bool registered =
      witness_ && witness_->node == from && witness_->voter_id == message.voter_id;
  if (step_ < Step::voting) {
    if (message.vote_state == VoteState::resigned && (registered || from == invited_)) {
      witness_.reset();
      invited_ = from;
      invite_next_witness(now);
    } else if (message.vote_state == VoteState::open && from == invited_) {
      witness_ = RegisteredWitness{from, message.voter_id};
      invited_.reset();
      invitation_ends_ = never;
      precopy_if_registered(now);
    }
  } else if (registered && step_ == Step::withdrawing) {
    if (message.vote_state == VoteState::committed) kill_source_copy(now);
    if (message.vote_state == VoteState::destination_aborted) resume_at_source(now);
    if (message.vote_state == VoteState::abort_granted && !granted_) resume_at_source(now);
  }
}

// Only this move can have raised the epoch.
void Source::on_located(Epoch epoch, Instant now) {
  if (epoch > plan_.from.epoch) confirm(now);
}

// The source does not act on a lasting doubt, because it may be the node that is cut off. It
// reports the doubt, and the root decides.
MoveReport Source::report() const {
  return {plan_.rank, plan_.from.node, plan_.destination, phase_, step_ == Step::withdrawing};
}

void Source::resume_at_source(Instant now) {
  if (step_ > Step::withdrawing) return;
  outcome_.ending = phase_ == MovePhase::prepare ? Ending::refused : Ending::aborted;
  outcome_.last_phase = phase_;
  enter(Step::resuming_at_source, now);
  if (flush_began_) enter(MovePhase::resume, now);
  close();
  actions_.emplace_back(ResumeAtSource{});
}

void Source::on_resumed_at_source(Instant now) {
  if (step_ == Step::resuming_at_source) finish(now);
}

void Source::kill_source_copy(Instant now) {
  if (!in_doubt()) return;
  outcome_.ending = Ending::committed;
  outcome_.reason.clear();
  outcome_.retry_policy = RetryPolicy::none;
  outcome_.epoch = plan_.from.epoch + 1;
  outcome_.last_phase = MovePhase::resume;
  enter(Step::confirming, now);
  enter(MovePhase::resume, now);
  // Only a fallback, because the destination repeats its message.
  retry_.start(now + timing_.silence);
  actions_.emplace_back(KillSourceCopy{});
}

void Source::confirm(Instant now) {
  kill_source_copy(now);
  if (step_ != Step::confirming) return;
  close();
  finish(now);
}

void Source::close() {
  if (request_) tell_destination(Close{});
  if (witness_) tell_witness(witness_->node, Close{});
  if (invited_) tell_witness(*invited_, Close{});
}

void Source::finish(Instant now) {
  enter(Step::done, now);
  enter(phase_, now);
  if (flush_began_) outcome_.frozen = now - *flush_began_;
}

}  // namespace ferry::protocol::move
