#include "protocol/transfer/source.h"

#include "base/check.h"
#include "base/overloaded.h"

namespace ferry::protocol::transfer {
namespace {

// With the requirements of one more rank, a Prepare still fits into a control message.
constexpr std::size_t prepare_bytes_max = 4 * mebibyte;

}  // namespace

Source::Source(move::Source::Plan plan, std::vector<Members> groups, move::Timing timing,
               Instant now)
    : roster_(std::move(groups), timing.retry),
      timing_(timing),
      move_(std::move(plan), timing, now),
      ties_(roster_.going()),
      last_to_end_(roster_.going_ranks()) {
  for (const Rank rank : roster_.going_ranks()) records_[rank].finding.rank = rank;
  advance(now);
}

std::vector<Source::Action> Source::take_actions() {
  FERRY_CHECK(!has_consented_ || step_ >= Step::vote);
  FERRY_CHECK(!roster_.is_empty() || step_ == Step::resume);
  FERRY_CHECK((flush_ends_ != never) == (step_ == Step::flush));
  return std::exchange(actions_, {});
}

void Source::advance(Instant now) {
  for (bool has_changed = true; has_changed;) {
    std::vector<move::Source::Action> actions = move_.take_actions();
    for (auto& action : actions) translate(std::move(action), now);
    has_changed = !actions.empty() || take_next_step(now);
  }
}

// Ends the present step, if no rank that still goes is awaited in it.
bool Source::take_next_step(Instant now) {
  if (step_ == Step::resume && resuming_.empty()) move_.on_resumed_at_source(now);
  if (!awaited_.empty()) return false;
  switch (step_) {
    case Step::inspect:
      step_ = Step::poll;
      awaits_poll_ = true;
      actions_.emplace_back(Poll{});
      return true;
    case Step::poll:
      if (awaits_poll_) return false;
      step_ = Step::prepare;
      move_.on_inspected(now);
      return true;
    case Step::precopy:
      step_ = Step::gather;
      move_.on_precopied(now);
      return true;
    case Step::gather:
      move_.on_replayed(now);
      return false;
    case Step::flush:
      flush_ends_ = never;
      move_.on_flushed(now);
      return true;
    case Step::stop_twins:
      begin(Step::stop_others);
      return true;
    case Step::stop_others:
      // Only now: a rank that still runs could change the files and memory that it shares.
      begin(Step::capture);
      return true;
    case Step::capture:
      move_.on_frozen(now);
      return true;
    case Step::send:
      // The seal has the ranks' fences. Other transfers' fences then wait for this one's vote, so
      // its own must be up before.
      if (awaits_poll_) return false;
      begin(Step::seal);
      return true;
    case Step::seal:
      step_ = Step::vote;
      move_.on_copied(now);
      return true;
    default:
      return false;
  }
}

void Source::begin(Step step) {
  step_ = step;
  for (const GroupIndex group : roster_.going()) {
    for (const Member& member : roster_.groups()[group]) {
      if (takes_part(member)) awaited_.insert(member.rank);
    }
  }
  for (const Rank rank : awaited_) actions_.emplace_back(Work{step, rank});
}

// A rank with a twin stops only at its next MPI call. The others run on until then, because the
// work that they would leave undone could not start until the twins have finished.
bool Source::takes_part(const Member& member) const {
  if (step_ == Step::stop_twins) return records_.at(member.rank).has_twin;
  if (step_ == Step::stop_others) return !records_.at(member.rank).has_twin;
  return step_ != Step::precopy || member.precopies;
}

void Source::translate(move::Source::Action action, Instant now) {
  using Move = move::Source;
  std::visit(
      Overloaded{
          [&](move::Send& send) { forward(std::move(send)); },
          [&](Move::Inspect&) { begin(Step::inspect); },
          [&](Move::Precopy&) { begin(Step::precopy); },
          [&](Move::Replay&) { step_ = Step::gather; },
          [&](Move::Flush&) {
            flush_ends_ = now + timing_.flush;
            begin(Step::flush);
          },
          [&](Move::Freeze&) { begin(Step::stop_twins); },
          [&](Move::Copy&) {
            step_ = Step::send_cargo;
            awaits_poll_ = true;
            actions_.emplace_back(Poll{true});
            actions_.emplace_back(SendCargo{true});
          },
          [&](Move::ResumeAtSource&) {
            step_ = Step::resume;
            flush_ends_ = never;
            roster_.stop_notices();
            for (const GroupIndex group : roster_.going()) resume(group);
          },
          [&](Move::KillSourceCopy&) { actions_.emplace_back(Retire{roster_.going_ranks()}); },
          [&](Move::Locate&) { locate_next(); },
          [&](auto& other) { actions_.emplace_back(other); },
      },
      action);
}

void Source::on_done(Work work, Instant now) {
  if (work.step == Step::resume) resuming_.erase(work.rank);
  if (work.step == step_) awaited_.erase(work.rank);
  advance(now);
}

void Source::on_inspected(Needs needs, Instant now) {
  const Rank rank = needs.rank;
  if (step_ != Step::inspect || !awaited_.contains(rank)) return;
  needs_.push_back(std::move(needs));
  on_done({Step::inspect, rank}, now);
}

void Source::on_flushed(Rank rank, std::uint32_t channels, std::uint32_t markers, Instant now) {
  if (step_ != Step::flush || !awaited_.contains(rank)) return;
  records_.at(rank).channels = channels;
  records_.at(rank).markers = markers;
  on_done({Step::flush, rank}, now);
}

void Source::on_polled(Instant now) {
  awaits_poll_ = false;
  advance(now);
}

void Source::on_probed(bool is_cut_off, Instant now) {
  move_.on_probed(is_cut_off, now);
  advance(now);
}

void Source::on_streams_open(Instant now) {
  if (step_ != Step::prepare) return;
  step_ = Step::send_cargo_ahead;
  needs_.clear();
  move_.on_heartbeat(now);
  actions_.emplace_back(SendCargo{});
}

void Source::on_cargo_sent(Instant now) {
  // Only now: a rank's new process is rebuilt with the files and memory that it shares.
  if (step_ == Step::send_cargo) begin(Step::send);
  if (step_ == Step::send_cargo_ahead) {
    step_ = Step::await_method;
    move_.on_streams_open(now);
  }
  advance(now);
}

void Source::choose_method(bool precopies, Instant now) {
  move_.choose_method(precopies, now);
  advance(now);
}

void Source::replay(Rank rank, Instant now) {
  if (!goes(rank)) return;
  move_.replay(now);
  if (move_.replaying() && awaited_.insert(rank).second) actions_.emplace_back(Replay{rank});
  advance(now);
}

void Source::on_replayed(Rank rank, bool has_twin, Instant now) {
  if (step_ == Step::gather) records_.at(rank).has_twin = has_twin;
  on_done({Step::gather, rank}, now);
}

void Source::proceed(Instant now) {
  move_.proceed(now);
  advance(now);
}

void Source::locate_next() {
  if (!awaited_.empty()) actions_.emplace_back(Locate{*awaited_.begin()});
}

// The ranks commit in one step, so one that has arrived shows the commit. But each takes its locks
// by itself, and the transfer's end lifts their fence. So that end needs word of them all.
void Source::on_located(Rank rank, Epoch epoch, Instant now) {
  if (step_ != Step::vote || !awaited_.contains(rank) || epoch <= roster_.member(rank).epoch)
    return;
  awaited_.erase(rank);
  move_.on_located(awaited_.empty(), now);
  advance(now);
  if (!move_.done()) locate_next();
}

void Source::tick(Instant now) {
  if (now >= flush_ends_) drop_unflushed(now);
  move_.tick(now);
  advance(now);
  if (roster_.is_notice_due(now) && step_ > Step::poll) tell_destination(Notice{true});
}

void Source::receive(NodeId from, const Message& message, Instant now) {
  if (from != plan().destination) return;
  // Before the body, so that a consent never names a group that the destination's Ready left out.
  for (const Drop& drop : message.drops) {
    if (may_drop() && roster_.hear_drop(drop)) leave_behind(drop, now);
  }
  for (const Finding& finding : message.findings) {
    if (!goes(finding.rank)) continue;
    Finding& known = records_.at(finding.rank).finding;
    if (finding.warning.size() >= known.warning.size()) known = finding;  // or else it is older
  }
  if (const auto* news = std::get_if<move::ToSource>(&message.body))
    move_.receive(from, *news, now);
  advance(now);
  if (const auto* notice = std::get_if<Notice>(&message.body)) {
    ++messages_;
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
  if (std::holds_alternative<move::Prepare>(*body)) return send_prepares();
  if (std::holds_alternative<move::Consent>(*body) && !std::exchange(has_consented_, true)) {
    roster_.stop_notices();
    for (const Rank rank : roster_.going_ranks()) awaited_.insert(rank);
  }
  tell_destination(*body);
}

void Source::send_prepares() {
  for (auto next = needs_.begin(); next != needs_.end();) {
    Message& message = tell_destination(move::ToDestination(move::Prepare{}));
    message.groups = roster_.groups();
    for (std::size_t bytes = 0; next != needs_.end() && bytes < prepare_bytes_max; ++next)
      bytes += message.needs.emplace_back(*next).requirements.size();
  }
}

Message& Source::tell_destination(decltype(Message::body) body) {
  messages_ += std::holds_alternative<Notice>(body) ? 1 : 0;
  Send send{plan().destination, {plan().id, std::move(body), roster_.drops()}};
  return std::get<Send>(actions_.emplace_back(std::move(send))).message;
}

}  // namespace ferry::protocol::transfer
