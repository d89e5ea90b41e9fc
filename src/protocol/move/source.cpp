// The source's steps from the inspection to the end of the copy. source_vote.cpp has the later
// steps. Steps only go forward, and these rules hold:
//
// - The rank is stopped for the copy only once the destination has booked room, the streams are
//   open, and the search for a witness has ended. A move that finds no witness goes on without one.
// - The first answer fixes the destination's voter id. Messages with another id are ignored.
// - Until the consent, every failure resumes the rank here, with no answer needed from anybody.
// - A silent destination is given up. The wait is longer if this node's own link was down, or,
//   before the flush, if the destination's kernel still accepts connections.
// - A dry run ends where the flush would begin.
#include "protocol/move/source.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/overloaded.h"

namespace ferry::protocol::move {

Source::Source(Plan plan, Timing timing, Instant now)
    : plan_(std::move(plan)),
      timing_(timing),
      step_began_(now),
      began_(now),
      silence_{now},
      retry_(timing.retry),
      outcome_{.source = plan_.source, .destination = plan_.destination} {
  actions_.emplace_back(Inspect{});
}

void Source::on_inspected(Instant now) {
  if (step_ != Step::inspecting) return;
  has_asked_ = true;
  silence_ = {now};
  enter(Step::booking, now);
  ask();
  retry_.start(now);
  invite_next_witness(now);
}

void Source::on_streams_open(Instant now) {
  if (step_ != Step::opening) return;
  silence_ = {now};
  enter(Step::registering, now);
  precopy_if_registered(now);
}

void Source::choose_method(bool precopies, Instant now) {
  if (!std::exchange(plan_.awaits_method, false)) return;
  plan_.precopies &= precopies;
  precopy_if_registered(now);
}

void Source::precopy_if_registered(Instant now) {
  if (step_ != Step::registering || invited_ || plan_.awaits_method) return;
  // A dry run keeps its booking until the drain's other moves have theirs, as a real move does.
  if (plan_.dry_run || !plan_.precopies) return enter(Step::gathering, now);
  enter(Step::precopying, now);
  phase_ = MovePhase::precopy;
  actions_.emplace_back(Precopy{});
}

void Source::on_precopied(Instant now) {
  if (step_ == Step::precopying) enter(Step::gathering, now);
}

void Source::replay(Instant) {
  if (!prepared() || plan_.dry_run) return;
  is_replaying_ = true;
  phase_ = MovePhase::replay;
  actions_.emplace_back(Replay{});
}

void Source::on_replayed(Instant now) {
  if (std::exchange(is_replaying_, false)) keep_waiting(now);
}

void Source::keep_waiting(Instant now) {
  if (prepared()) enter(step_, now);
}

void Source::proceed(Instant now) {
  if (!prepared()) return;
  if (plan_.dry_run) {
    resume_at_source(now);
    outcome_.ending = Ending::planned;
    return;
  }
  has_flushed_ = true;
  enter(Step::flushing, now);
  phase_ = MovePhase::flush;
  actions_.emplace_back(Flush{});
}

void Source::on_flushed(Instant now) {
  if (step_ != Step::flushing) return;
  enter(Step::freezing, now);
  phase_ = MovePhase::freeze;
  actions_.emplace_back(Freeze{});
}

void Source::on_frozen(Instant now) {
  if (step_ != Step::freezing) return;
  enter(Step::copying, now);
  phase_ = MovePhase::copy;
  actions_.emplace_back(Copy{});
}

void Source::on_copied(Instant now) {
  copied_ = true;
  consent_if_ready(now);
}

void Source::receive(NodeId from, const ToSource& message, Instant now) {
  if (step_ >= Step::resuming_at_source) return;
  if (const auto* news = std::get_if<FromWitness>(&message)) return hear_witness(from, *news, now);
  if (from == plan_.destination) hear_destination(std::get<FromDestination>(message), now);
}

void Source::hear_destination(const FromDestination& message, Instant now) {
  if (step_ == Step::booking) {
    destination_ = message.voter_id;
    enter(Step::preparing, now);
    if (!std::holds_alternative<DestinationAborted>(message.news)) {
      actions_.emplace_back(OpenHeartbeat{message.voter_id});
    }
  }
  if (message.voter_id != destination_) return;
  silence_ = {now};
  std::visit(
      Overloaded{
          [](const Booked&) {},
          [&](const Prepared& prepared) {
            if (step_ != Step::preparing) return;
            destination_disks_ = prepared.disks;
            preparation_ = now - began_;
            enter(Step::opening, now);
            actions_.emplace_back(OpenStreams{prepared.streams_max, prepared.takes_wide_lanes});
          },
          [&](const Ready&) {
            ready_ = true;
            consent_if_ready(now);
          },
          [&](const RequestCommit&) { grant(); },
          [&](const DestinationAborted& destination_aborted) {
            if (step_ != Step::withdrawing) {
              outcome_.reason = destination_aborted.reason;
              outcome_.retry_policy = destination_aborted.retry_policy;
              has_destination_lost_stream_ = destination_aborted.has_lost_stream;
            }
            resume_at_source(now);
          },
          [&](const Committed&) { kill_source_copy(now); },
          [&](const Running& running) {
            outcome_.control_messages += running.control_messages;
            confirm(now);
          },
      },
      message.news);
}

// If no candidate is left, the move continues without a witness. That is just as safe.
void Source::invite_next_witness(Instant now) {
  if (invited_) tell_witness(*invited_, Close{});
  invited_.reset();
  invitation_ends_ = never;
  if (witnesses_tried_ == plan_.witnesses.size()) return precopy_if_registered(now);
  invited_ = plan_.witnesses[witnesses_tried_++];
  invitation_ends_ = now + timing_.invitation;
  tell_witness(*invited_, Invite{plan_.oldest_open});
}

void Source::tick(Instant now) {
  if (expects_heartbeat() && now >= silence_.began + silence_max()) give_up_on_silence(now);
  if (now >= connect_probe_due()) {
    silence_.probe_sent = true;
    actions_.emplace_back(ConnectProbe{});
  }
  if (now >= invitation_ends_) invite_next_witness(now);
  if (now >= timeout_at()) give_up_waiting(now);
  if (retry_.fires(now)) ask();
}

Instant Source::deadline() const {
  const Instant silent = expects_heartbeat() ? silence_.began + silence_max() : never;
  return std::min({silent, connect_probe_due(), invitation_ends_, timeout_at(), retry_.due()});
}

Instant Source::connect_probe_due() const {
  return expects_heartbeat() && !silence_.probe_sent ? silence_.began + timing_.connect_probe
                                                     : never;
}

// The probes go on until the streams flow again, since the link may fail once more before that.
void Source::on_probed(bool is_cut_off, Instant now) {
  if (!expects_heartbeat() || !silence_.probe_sent) return;
  silence_.is_cut_off = is_cut_off;
  if (is_cut_off) {
    silence_.outage = now - silence_.began;
    silence_.answered = false;
  }
  if (waits_out_outage()) actions_.emplace_back(ConnectProbe{});
}

// If the destination's kernel accepts a connection, its agent is alive and probably short of CPU.
// The source waits longer for such an agent, but only before the flush, while the rank still runs.
bool Source::seems_starved() const {
  return silence_.answered && step_ < Step::flushing &&
         silence_.began >= plan_.probe_cooldown_until;
}

// An outage of this node's own link does not count against the destination. Before Linux 6.15 TCP
// doubles its pauses without a bound, so the streams may then be silent for as long again.
Duration Source::silence_max() const {
  const Duration excused = (silence_.answered ? 2 : 1) * silence_.outage;
  return std::max(seems_starved() ? timing_.starvation : timing_.silence,
                  std::min({excused + timing_.silence, timing_.outage, timing_.node_timeout}));
}

// After one long wait has failed, a port that answers earns no other for a while. Otherwise every
// port that accepts connections and never answers would cost the drain one long wait.
void Source::give_up_on_silence(Instant now) {
  // Not a timeout: the message has tenths of a second.
  const double seconds = to_seconds(silence_max() / 100ms * 100ms);
  if (silence_.is_cut_off) {
    return abort(fmt::format("this node's own link was down: no node answered for {:g} s", seconds),
                 RetryPolicy::try_later, now);
  }
  if (seems_starved()) actions_.emplace_back(ProbeCooldown{now + timing_.probe_cooldown});
  abort(fmt::format("the destination was silent for {:g} s", seconds), RetryPolicy::try_elsewhere,
        now);
}

Instant Source::timeout_at() const {
  switch (step_) {
    case Step::gathering:
      return is_replaying_ ? never : step_began_ + timing_.gather;
    case Step::flushing:
      return step_began_ + timing_.flush;
    case Step::voting:
      return std::min(silence_.began + timing_.silence, step_began_ + timing_.vote);
    case Step::confirming:
      return step_began_ + timing_.node_timeout;
    default:
      return never;
  }
}

void Source::give_up_waiting(Instant now) {
  if (prepared()) {
    proceed(now);
  } else if (step_ == Step::flushing) {
    abort(fmt::format("the rank did not answer for {:g} s; is it stopped?",
                      to_seconds(timing_.flush)),
          RetryPolicy::none, now);
  } else if (step_ == Step::voting) {
    abort("the destination fell silent in the vote", RetryPolicy::try_elsewhere, now);
  } else {
    outcome_.reason = "the destination has the rank, but has not confirmed that it runs";
    close();
    enter(Step::done, now);
  }
}

// Sends, or repeats, the message that the current step needs an answer to.
void Source::ask() {
  if (step_ == Step::booking) tell_destination(Prepare{});
  if (step_ == Step::voting) tell_destination(Consent{*destination_, witness_});
  if (step_ == Step::withdrawing) {
    tell_destination(AbortDestination{});
    if (witness_) tell_witness(witness_->node, RequestAbort{witness_->voter_id});
  }
  if (step_ == Step::withdrawing || step_ == Step::confirming) actions_.emplace_back(Locate{});
}

void Source::enter(Step step, Instant now) {
  FERRY_CHECK(step >= step_);
  step_ = step;
  step_began_ = now;
  retry_.stop();
  if (step >= Step::voting) invitation_ends_ = never;
}

void Source::tell_destination(ToDestination message) {
  ++outcome_.control_messages;
  actions_.emplace_back(Send{plan_.destination, {plan_.id, message}});
}

void Source::tell_witness(NodeId node, ToWitness message) {
  ++outcome_.control_messages;
  actions_.emplace_back(Send{node, {plan_.id, message}});
}

std::optional<Send> answer_stray(Incarnation self, NodeId from, MoveId move,
                                 const ToSource& message) {
  if (move.incarnation != self) return std::nullopt;
  if (std::holds_alternative<FromDestination>(message)) {
    return Send{from, {move, ToDestination(Close{})}};
  }
  return Send{from, {move, ToWitness(Close{})}};
}

}  // namespace ferry::protocol::move
