#include "protocol/transfer/destination.h"

#include "base/overloaded.h"

namespace ferry::protocol::transfer {

Destination::Destination(Move::Plan plan, const Message& prepare, move::Timing timing, Instant now)
    : roster_(prepare.groups, timing.retry), move_(plan, timing, now) {
  for (const Drop& drop : prepare.drops) roster_.hear_drop(drop);
  for (const GroupIndex group : roster_.going()) awaited_.insert(group);
  advance(now);
}

void Destination::advance(Instant now) {
  if (sealed_ && awaited_.empty()) move_.on_received(now, *std::exchange(sealed_, std::nullopt));
  if (move_.can_commit()) move_.commit(now);
  for (auto& action : move_.take_actions()) translate(std::move(action));
  if (!may_drop()) roster_.stop_notices();
}

void Destination::translate(Move::Action action) {
  std::visit(Overloaded{
                 [&](move::Send& send) {
                   auto* body = std::get_if<move::ToSource>(&send.message.body);
                   if (body != nullptr) return tell_source(std::move(*body));
                   actions_.emplace_back(std::move(send));
                 },
                 [&](Move::Run&) { actions_.emplace_back(Run{roster_.going_ranks()}); },
                 [&](Move::Discard&) {
                   for (const GroupIndex group : roster_.going())
                     actions_.emplace_back(Discard{group});
                 },
                 [&](auto& other) { actions_.emplace_back(std::move(other)); },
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

void Destination::on_rebuilt(GroupIndex group, Instant now) {
  awaited_.erase(group);
  advance(now);
}

void Destination::on_sealed(std::string warning, Instant now) {
  sealed_ = std::move(warning);
  advance(now);
}

void Destination::on_published(bool needs_source_locks, Instant now) {
  move_.on_published(needs_source_locks);
  advance(now);
}

void Destination::on_released(Instant now) {
  move_.on_released(now);
  advance(now);
}

void Destination::on_release_failed(std::string reason, bool may_have_run, Instant now) {
  move_.on_release_failed(std::move(reason), may_have_run, now);
  advance(now);
}

void Destination::on_running(std::uint32_t control_messages, std::string warning, Instant now) {
  move_.on_running(control_messages, now, std::move(warning));
  advance(now);
}

void Destination::tick(Instant now) {
  move_.tick(now);
  advance(now);
  if (roster_.is_notice_due(now)) tell_source(Notice{true});
}

void Destination::abort(move::DestinationAborted why, Instant now) {
  move_.abort_move(std::move(why), now);
  advance(now);
}

void Destination::drop(const Drop& drop, Instant now) {
  if (roster_.find_drop(drop.group)) return;
  if (!may_drop()) return abort({drop.reason, drop.retry_policy}, now);
  if (roster_.drop_here(drop, now)) leave_behind(drop, now);
  advance(now);
}

void Destination::leave_behind(const Drop& drop, Instant now) {
  awaited_.erase(drop.group);
  actions_.emplace_back(Discard{drop.group});
  if (roster_.is_empty()) move_.abort_move({drop.reason, drop.retry_policy}, now);
}

void Destination::receive(NodeId from, const Message& message, Instant now) {
  if (from != move_.plan().source) return;
  for (const Drop& drop : message.drops) {
    if (may_drop() && roster_.hear_drop(drop)) leave_behind(drop, now);
  }
  if (const auto* order = std::get_if<move::ToDestination>(&message.body)) {
    if (std::holds_alternative<move::Consent>(*order)) take_consent(message, now);
    move_.receive(from, *order, now);
  }
  advance(now);
  const auto* notice = std::get_if<Notice>(&message.body);
  if (notice != nullptr && notice->wants_answer && may_drop()) tell_source(Notice{});
}

// The source will kill every copy that its consent names. If one of those has been dropped here
// since Ready, its ranks would run nowhere.
void Destination::take_consent(const Message& consent, Instant now) {
  has_consent_ = true;
  for (const Drop& drop : roster_.drops()) {
    if (std::ranges::count(consent.drops, drop.group, &Drop::group) == 0)
      move_.abort_move({drop.reason, drop.retry_policy}, now);
  }
}

void Destination::hear_witness(NodeId from, const move::ToDestination& message, Instant now) {
  if (std::holds_alternative<move::Consent>(message)) return;
  move_.receive(from, message, now);
  advance(now);
}

void Destination::tell_source(decltype(Message::body) body) {
  actions_.emplace_back(
      Send{move_.plan().source, {move_.plan().id, std::move(body), roster_.drops()}});
}

}  // namespace ferry::protocol::transfer
