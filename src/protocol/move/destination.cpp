// The destination's rules:
//
// - It asks for the commit only when it has the whole process and a consent that names its own
//   voter id. One grant is enough, from the source or from the witness that the consent names.
// - It may abort even after a grant, as long as the process cannot have run. If the release fails
//   and the process may have run, it announces the commit and stops the job.
// - It repeats its result until the source closes the move, or for longer than a source can stay in
//   doubt. It tells the witness too, which a source that is cut off from this node can ask.
// - An undecided move ends when the source falls silent. A committed one has no time limit, unless
//   it needs file locks that a silent source still holds.
#include "protocol/move/destination.h"

#include "base/check.h"
#include "base/overloaded.h"

namespace ferry::protocol::move {

Destination::Destination(Plan plan, Timing timing, Instant now)
    : plan_(plan), timing_(timing), step_began_(now), heard_at_(now), retry_(timing.retry) {
  actions_.emplace_back(Book{});
}

std::vector<Destination::Action> Destination::take_actions() {
  const bool has_committed = step_ == Step::committed || step_ == Step::running;
  FERRY_CHECK(done() ? retry_.due() == never : has_committed == (phase_ == MovePhase::resume));
  return std::exchange(actions_, {});
}

void Destination::on_booked(Instant now) {
  if (step_ != Step::booking) return;
  announce(Step::preparing, now);
  retry_.stop();  // the source repeats Prepare until it hears this
  actions_.emplace_back(GetReady{});
}

void Destination::on_prepared(Instant now, Prepared prepared) {
  if (step_ != Step::preparing) return;
  prepared_ = std::move(prepared);
  announce(Step::prepared, now);
}

void Destination::on_streams_open(Instant) {
  if (step_ != Step::prepared) return;
  step_ = Step::receiving;
  retry_.stop();
  actions_.emplace_back(Receive{});
}

// Once the whole process is here, the move can complete without the stream.
void Destination::on_stream_broken(std::string reason, Instant now) {
  if (step_ < Step::ready) abort_move({std::move(reason)}, now);
}

void Destination::on_received(Instant now) {
  if (step_ != Step::receiving) return;
  phase_ = MovePhase::commit;
  announce(Step::ready, now);
}

void Destination::on_published(bool needs_source_locks) {
  if (step_ != Step::publishing) return;
  needs_source_locks_ = needs_source_locks;
  step_ = Step::published;
}

// A move says that it has committed as late as it can, because until then the death of the new
// process costs only the move. It cannot wait if it needs the source's locks.
void Destination::commit(Instant now) {
  FERRY_CHECK(can_commit());
  step_ = Step::releasing;
  retry_.start(now);
  if (needs_source_locks_) announce_commit(now);
  actions_.emplace_back(Run{});
}

void Destination::on_released(Instant now) {
  announce_commit(now);
}

void Destination::on_release_failed(std::string reason, bool may_have_run, Instant now) {
  if (step_ == Step::releasing && !may_have_run) return announce_abort({std::move(reason)}, now);
  announce_commit(now);
  actions_.emplace_back(StopJob{std::move(reason)});
}

void Destination::on_running(std::uint32_t control_messages, Instant now) {
  if (step_ != Step::committed) return;
  control_messages_ += control_messages;
  announce(Step::running, now);
}

void Destination::receive(NodeId from, const ToDestination& message, Instant now) {
  if (done()) return;
  if (from == plan_.source) {
    heard_at_ = now;
  } else {
    ++control_messages_;
  }
  std::visit(Overloaded{
                 [&](const Prepare&) { tell_state(); },
                 [&](const Consent& consent) { request_commit(consent, now); },
                 [&](const Grant& grant) { take_grant(from, grant); },
                 [&](const AbortDestination&) {
                   if (step_ >= Step::committed) tell_state();
                   announce_commit(now);
                   abort_move({"the source withdrew"}, now);
                   if (from != plan_.source) report_outcome();
                 },
                 [&](const Close&) { close(now); },
             },
             message);
}

void Destination::request_commit(const Consent& consent, Instant now) {
  if (consent.destination != plan_.voter_id) return;
  witness_ = consent.witness;
  if (step_ == Step::ready) announce(Step::requesting, now);
}

void Destination::take_grant(NodeId from, const Grant& grant) {
  const bool by_source = from == plan_.source && grant.voter == plan_.id;
  const bool by_witness = witness_ && from == witness_->node && grant.voter == witness_->voter_id;
  if (step_ != Step::requesting || !(by_source || by_witness)) return;
  step_ = Step::publishing;
  retry_.stop();
  actions_.emplace_back(Publish{});
}

void Destination::announce_commit(Instant now) {
  if (step_ != Step::releasing) return;
  phase_ = MovePhase::resume;
  announce(Step::committed, now);
}

void Destination::abort_move(DestinationAborted why, Instant now) {
  if (is_undecided()) announce_abort(std::move(why), now);
}

void Destination::announce_abort(DestinationAborted why, Instant now) {
  abort_reason_ = std::move(why);
  actions_.emplace_back(Discard{});
  announce(Step::destination_aborted, now);
}

void Destination::close(Instant) {
  if (step_ == Step::releasing || step_ == Step::committed) return;
  if (is_undecided()) actions_.emplace_back(Discard{});
  step_ = Step::done;
  retry_.stop();
}

void Destination::tick(Instant now) {
  if (now >= timeout_at()) {
    if (is_undecided()) return abort_move({"the source fell silent"}, now);
    if (step_ > Step::committed) return close(now);
    step_began_ = now;
    actions_.emplace_back(StopJob{"its frozen copy, out of reach there, still holds file locks"});
  }
  if (!retry_.fires(now)) return;
  if (step_ == Step::releasing) return announce_commit(now);  // the source must not stay in doubt
  tell_state();
  report_outcome();
}

// After the commit the rank has no other place, so Run may wait for a file server or for a reader
// of a locked file without limit. Only the locks of a silent source are given up on.
//
// A source in doubt stops the job after one node timeout. So the result is kept for two node
// timeouts.
Instant Destination::timeout_at() const {
  if (is_undecided()) return heard_at_ + patience();
  if (step_ <= Step::committed) {
    const bool awaits_source = needs_source_locks_ && !source_unlocked_;
    return awaits_source ? std::max(step_began_, heard_at_) + timing_.node_timeout : never;
  }
  return done() ? never : step_began_ + 2 * (patience() + timing_.silence);
}

// No source can be in doubt about a move that was never ready, so such a move need not keep this
// node booked through a long silence.
Duration Destination::patience() const {
  if (has_been_ready_) return timing_.node_timeout;
  return std::min<Duration>(timing_.node_timeout, timeouts::brief_node_timeout_max);
}

void Destination::announce(Step step, Instant now) {
  FERRY_CHECK(step > step_);
  FERRY_CHECK(step != Step::committed || step_ == Step::releasing);
  FERRY_CHECK(step != Step::destination_aborted || step_ < Step::committed);
  has_been_ready_ |= step == Step::ready;
  step_ = step;
  step_began_ = now;
  tell_state();
  retry_.start(now);
}

void Destination::tell_state() {
  switch (step_) {
    case Step::preparing:
      return tell_source(Booked{});
    case Step::prepared:
      return tell_source(prepared_);
    case Step::ready:
      return tell_source(Ready{});
    case Step::requesting:
      if (witness_) tell_witness(RequestCommit{witness_->voter_id});
      return tell_source(RequestCommit{plan_.id});
    case Step::committed:
      return tell_source(Committed{});
    case Step::running:
      return tell_source(Running{control_messages_ + 1});
    case Step::destination_aborted:
      return tell_source(abort_reason_);
    default:
      return;
  }
}

void Destination::report_outcome() {
  if (!witness_ || step_ < Step::committed) return;
  tell_witness(OutcomeReport{witness_->voter_id, step_ != Step::destination_aborted});
}

void Destination::tell_source(decltype(FromDestination::news) news) {
  ++control_messages_;
  actions_.emplace_back(
      Send{plan_.source, {plan_.id, ToSource(FromDestination{plan_.voter_id, std::move(news)})}});
}

void Destination::tell_witness(ToWitness message) {
  ++control_messages_;
  actions_.emplace_back(Send{witness_->node, {plan_.id, message}});
}

}  // namespace ferry::protocol::move
