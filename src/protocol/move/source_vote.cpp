// The source's part in the vote. The source resumes the rank in only three cases: it never
// consented, the destination has aborted, or neither voter can ever grant the commit. The source
// kills its copy only when the destination reports the commit, because a destination may still
// abort after a grant was sent.
#include "base/check.h"
#include "protocol/move/source.h"

namespace ferry::protocol::move {

std::vector<Source::Action> Source::take_actions() {
  const auto reached = [this](Step step) { return step_ >= step && step_ <= Step::confirming; };
  FERRY_CHECK(!reached(Step::booking) || has_asked_);
  FERRY_CHECK(!reached(Step::preparing) || destination_);
  FERRY_CHECK(!reached(Step::flushing) || (has_flushed_ && !plan_.dry_run));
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
  phase_ = MovePhase::commit;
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

void Source::on_located(bool has_all, Instant now) {
  has_all ? confirm(now) : kill_source_copy(now);
}

void Source::resume_at_source(Instant now) {
  if (step_ > Step::withdrawing) return;
  outcome_.ending = phase_ == MovePhase::prepare ? Ending::refused : Ending::aborted;
  outcome_.last_phase = phase_;
  enter(Step::resuming_at_source, now);
  if (has_flushed_) phase_ = MovePhase::resume;
  close();
  actions_.emplace_back(ResumeAtSource{});
}

void Source::on_resumed_at_source(Instant now) {
  if (step_ == Step::resuming_at_source) enter(Step::done, now);
}

void Source::kill_source_copy(Instant now) {
  if (!in_doubt()) return;
  outcome_.ending = Ending::committed;
  outcome_.reason.clear();
  outcome_.retry_policy = RetryPolicy::none;
  outcome_.last_phase = MovePhase::resume;
  enter(Step::confirming, now);
  phase_ = MovePhase::resume;
  // Only a fallback, because the destination repeats its message.
  retry_.start(now + timing_.silence);
  actions_.emplace_back(KillSourceCopy{});
}

void Source::confirm(Instant now) {
  kill_source_copy(now);
  if (step_ != Step::confirming) return;
  close();
  enter(Step::done, now);
}

void Source::close() {
  if (has_asked_) tell_destination(Close{});
  if (witness_) tell_witness(witness_->node, Close{});
  if (invited_) tell_witness(*invited_, Close{});
}

}  // namespace ferry::protocol::move
