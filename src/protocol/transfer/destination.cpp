#include "protocol/transfer/destination.h"

#include <ranges>

#include "base/overloaded.h"

namespace ferry::protocol::transfer {
namespace {

bool carries_findings(const Message& message) {
  const auto* word = std::get_if<move::FromDestination>(std::get_if<move::ToSource>(&message.body));
  return word != nullptr && (std::holds_alternative<move::Prepared>(word->news) ||
                             std::holds_alternative<move::Ready>(word->news) ||
                             std::holds_alternative<move::Running>(word->news));
}

}  // namespace

bool opens_transfer(const Message& message, std::uint32_t rank_count) {
  std::set<Rank> ranks;
  const auto is_sound = [&](const Members& members) {
    return !members.empty() && std::ranges::all_of(members, [&](const Member& member) {
      return member.rank < rank_count && ranks.insert(member.rank).second;
    });
  };
  return std::get_if<move::Prepare>(std::get_if<move::ToDestination>(&message.body)) != nullptr &&
         !message.groups.empty() && std::ranges::all_of(message.groups, is_sound);
}

Destination::Destination(Move::Plan plan, const Message& prepare, move::Timing timing, Instant now)
    : roster_(prepare.groups, timing.retry), move_(plan, timing, now) {
  for (const Drop& drop : prepare.drops) roster_.hear_drop(drop);
  for (const Rank rank : roster_.going_ranks()) awaited_.insert(rank);
  if (roster_.is_empty()) move_.abort_move({"no rank is left in the transfer"}, now);
  take_lists(prepare, now);
  advance(now);
}

void Destination::advance(Instant now) {
  for (bool has_changed = true; has_changed;) {
    std::vector<Move::Action> actions = move_.take_actions();
    for (auto& action : actions) translate(std::move(action));
    has_changed = !actions.empty() || take_next_step(now);
  }
  if (!may_drop()) roster_.stop_notices();
}

// Ends the present step, if no rank that still goes is awaited in it.
bool Destination::take_next_step(Instant now) {
  if (!awaited_.empty()) return false;
  switch (step_) {
    case Step::list_needs:
      step_ = Step::book;
      actions_.emplace_back(Book{roster_.going_ranks()});
      return true;
    case Step::get_ready:
      step_ = Step::book_extras;
      actions_.emplace_back(BookExtras{roster_.going_ranks()});
      return true;
    case Step::receive:
      step_ = Step::vote;
      move_.on_received(now);
      return true;
    case Step::publish:
      // From the commit on, the death of a new process can stop the job. So the look comes last.
      begin(Step::check);
      return true;
    case Step::check:
      move_.on_published(!locked_at_source_.empty());
      move_.commit(now);
      return true;
    case Step::run:
      step_ = Step::over;
      move_.on_running(control_messages_, now);
      return true;
    default:
      return false;
  }
}

void Destination::begin(Step step) {
  step_ = step;
  for (const Rank rank : roster_.going_ranks()) {
    awaited_.insert(rank);
    actions_.emplace_back(Work{step, rank});
  }
}

void Destination::translate(Move::Action action) {
  std::visit(Overloaded{
                 [&](move::Send& send) {
                   auto* body = std::get_if<move::ToSource>(&send.message.body);
                   if (body != nullptr) return tell_source(std::move(*body));
                   actions_.emplace_back(std::move(send));
                 },
                 [](Move::Book&) {},  // it waits for the needs of all ranks
                 [&](Move::GetReady&) { begin(Step::get_ready); },
                 [&](Move::Receive&) { begin(Step::receive); },
                 [&](Move::Publish&) { begin(Step::publish); },
                 [&](Move::Run&) { begin(Step::run); },
                 [&](Move::Discard&) {
                   step_ = Step::over;
                   for (const Rank rank : roster_.going_ranks())
                     actions_.emplace_back(Discard{rank, move_.abort_reason().reason});
                 },
                 [&](Move::StopJob& stop) {
                   const Rank rank =
                       failed_release_ ? *failed_release_ : *locked_at_source_.begin();
                   actions_.emplace_back(StopJob{rank, std::move(stop.reason)});
                 },
             },
             action);
}

void Destination::on_booked(Instant now) {
  move_.on_booked(now);
  advance(now);
}

void Destination::on_prepared(move::Prepared prepared, Instant now) {
  move_.on_prepared(now, std::move(prepared));
  advance(now);
}

void Destination::on_streams_open(Instant now) {
  move_.on_streams_open(now);
  advance(now);
}

void Destination::on_stream_broken(std::string reason, Instant now) {
  move_.on_stream_broken(std::move(reason), now);
  advance(now);
}

void Destination::on_done(Work work, Instant now) {
  if (work.step == step_) awaited_.erase(work.rank);
  advance(now);
}

void Destination::on_published(Rank rank, bool needs_source_locks, Instant now) {
  if (needs_source_locks) locked_at_source_.insert(rank);
  on_done({Step::publish, rank}, now);
}

void Destination::on_source_unlocked(Rank rank) {
  if (locked_at_source_.erase(rank) > 0 && locked_at_source_.empty()) move_.on_source_unlocked();
}

void Destination::on_released(Instant now) {
  move_.on_released(now);
  advance(now);
}

void Destination::on_release_failed(Rank rank, std::string reason, bool may_have_run, Instant now) {
  if (step_ == Step::over || failed_release_) return;
  failed_release_ = rank;
  const bool others_may_have = step_ == Step::run && roster_.going_ranks().size() > 1;
  move_.on_release_failed(std::move(reason), may_have_run || others_may_have, now);
  advance(now);
}

void Destination::on_running(Rank rank, std::uint32_t control_messages, Instant now) {
  control_messages_ += control_messages;
  on_source_unlocked(rank);
  on_done({Step::run, rank}, now);
}

void Destination::tick(Instant now) {
  move_.tick(now);
  advance(now);
  if (roster_.is_notice_due(now)) tell_source(Notice{true});
}

void Destination::abort(Failure failure, Instant now) {
  move_.abort_move(std::move(failure), now);
  advance(now);
}

void Destination::drop(Rank rank, Failure failure, Instant now) {
  if (!roster_.goes(rank)) return;
  if (!may_drop()) return abort(std::move(failure), now);
  const Drop drop{roster_.group_of(rank).value(), rank, std::move(failure)};
  roster_.drop_here(drop, now);
  leave_behind(drop, now);
  advance(now);
}

void Destination::make_way_for(const Message& prepare, const std::string& reason, Instant now) {
  for (const Member& member : prepare.groups | std::views::join) {
    if (roster_.goes(member.rank) && std::pair(roster_.member(member.rank).epoch, plan().id) <
                                         std::pair(member.epoch, prepare.id))
      drop(member.rank, {reason}, now);
  }
}

void Destination::leave_behind(const Drop& drop, Instant now) {
  const std::string& reason = drop.failure.reason;
  for (const Rank rank : roster_.ranks_of(drop.group)) {
    awaited_.erase(rank);
    actions_.emplace_back(
        Discard{rank, rank == drop.cause ? reason : describe_staying(drop.cause, reason)});
  }
  if (roster_.is_empty()) move_.abort_move(drop.failure, now);
}

void Destination::receive(NodeId from, const Message& message, Instant now) {
  if (from != plan().source) return;
  take_lists(message, now);
  if (const auto* order = std::get_if<move::ToDestination>(&message.body)) {
    if (std::holds_alternative<move::Consent>(*order)) take_consent(message, now);
    move_.receive(from, *order, now);
  }
  advance(now);
  const auto* notice = std::get_if<Notice>(&message.body);
  if (notice != nullptr && notice->wants_answer && may_drop()) tell_source(Notice{});
}

void Destination::take_lists(const Message& message, Instant now) {
  for (const Drop& drop : message.drops) {
    if (may_drop() && roster_.hear_drop(drop)) leave_behind(drop, now);
  }
  for (const Needs& needs : message.needs) {
    if (step_ == Step::list_needs && awaited_.erase(needs.rank) > 0) needs_[needs.rank] = needs;
  }
}

// The source will kill every copy that its consent names. If one of those has been dropped here
// since Ready, its ranks would run nowhere.
void Destination::take_consent(const Message& consent, Instant now) {
  has_consent_ = true;
  for (const Drop& drop : roster_.drops()) {
    if (std::ranges::count(consent.drops, drop.group, &Drop::group) == 0)
      move_.abort_move(drop.failure, now);
  }
}

void Destination::hear_witness(NodeId from, const move::ToDestination& message, Instant now) {
  if (std::holds_alternative<move::Consent>(message)) return;
  move_.receive(from, message, now);
  advance(now);
}

std::vector<Rank> Destination::listed_ranks() const {
  return roster_.is_empty() ? Roster(roster_.groups(), {}).going_ranks() : roster_.going_ranks();
}

void Destination::tell_source(decltype(Message::body) body) {
  Message message{plan().id, std::move(body), roster_.drops()};
  if (carries_findings(message)) {
    for (const auto& [rank, finding] : findings_) message.findings.push_back(finding);
  }
  actions_.emplace_back(Send{plan().source, std::move(message)});
}

}  // namespace ferry::protocol::transfer
