#include "rank/engine/mailbox.h"

#include <algorithm>

#include "rank/neighbours.h"

namespace ferry::rank {
namespace {

using Body = Unexpected::Body;
using Brake = Backlog::Brake;

std::byte* body_after(Unexpected& message) {
  return reinterpret_cast<std::byte*>(&message + 1);
}

std::size_t memory_bytes(Body body, std::size_t message_bytes) {
  return sizeof(Unexpected) + (body == Body::follows ? message_bytes : 0);
}

Brake class_of_offer(std::size_t bytes, bool has_limit_of_neighbours) {
  const std::size_t short_bytes_max = has_limit_of_neighbours ? buffered_for_neighbours_bytes_max
                                                              : Backlog::always_buffered_bytes_max;
  return bytes <= short_bytes_max ? Brake::fetch_of_short : Brake::fetch_of_long;
}

Mailbox::ReceiveTarget bind(Receive& receive, const Label& label, std::size_t bytes) {
  receive.label = label;
  receive.message_bytes = bytes;
  return {receive.buffer.first(std::min(bytes, receive.buffer.size())),
          static_cast<Target*>(&receive)};
}

void fill(const Mailbox::ReceiveTarget& receive_target, const std::byte* source) {
  std::copy_n(source, receive_target.buffer.size(), receive_target.buffer.data());
}

}  // namespace

Mailbox::Mailbox(protocol::channel::Channels& channels, Backlog& backlog,
                 std::pmr::memory_resource& memory)
    : channels_(channels),
      backlog_(backlog),
      memory_(memory),
      lanes_{Queues(memory), Queues(memory), Queues(memory), Queues(memory)},
      unfetched_(&memory) {}

void Mailbox::receive(Lane lane, const Pattern& pattern, MutableByteView buffer, void* context) {
  Queues& queues = queues_of(lane);
  Receive& receive = new_receive(lane, pattern, buffer, context);
  Unexpected* const message = queues.unexpected.find(pattern);
  if (message == nullptr) return queues.receives.add(receive);
  queues.unexpected.remove(*message);
  deliver(*message, receive);
}

bool Mailbox::cancel_receive(Lane lane, void* context) {
  Receive* const receive = queues_of(lane).receives.take_by_context(context);
  if (receive != nullptr) complete(*receive, Completion::Kind::cancelled);
  return receive != nullptr;
}

bool Mailbox::is_filling(void* context) {
  const auto is_wanted = [&](const Receive& receive) { return receive.context == context; };
  return filling_.find(is_wanted) != nullptr;
}

std::optional<ProbeResult> Mailbox::peek(Lane lane, const Pattern& pattern, bool claim) {
  UnexpectedQueue& unexpected = queues_of(lane).unexpected;
  Unexpected* const message = unexpected.find(pattern);
  if (message == nullptr && pattern.source != any_rank) backlog_.note_awaited(pattern.source);
  if (message == nullptr) return std::nullopt;
  if (claim) unexpected.remove(*message);
  return ProbeResult{message->label, message->message_bytes, claim ? message : nullptr};
}

void Mailbox::receive_claimed(void* claim, MutableByteView buffer, void* context) {
  Unexpected& message = *static_cast<Unexpected*>(claim);
  deliver(message, new_receive(message.lane, {}, buffer, context));
}

void Mailbox::send_to_self(Lane lane, const Label& label, ByteView message, void* context) {
  if (message.size() <= protocol::channel::eager_bytes_max && !label.awaits_receive) {
    take_whole(lane, label, message);
    return sent(lane, context);
  }
  Unexpected& waiting = new_unexpected(lane, label, message.size(), Body::at_own_sender);
  waiting.own_buffer = message.data();
  waiting.own_context = context;
  match_or_queue(waiting);
}

void Mailbox::take_whole(Lane lane, const Label& label, ByteView message) {
  Queues& queues = queues_of(lane);
  if (Receive* const receive = queues.receives.take_match(label)) {
    fill(bind(*receive, label, message.size()), message.data());
    return complete(*receive, Completion::Kind::received);
  }
  Unexpected& unexpected = new_unexpected(lane, label, message.size(), Body::follows);
  copy_bytes(message, body_after(unexpected));
  queues.unexpected.add(unexpected);
}

std::size_t Mailbox::take_completions(Lane lane, std::span<Completion> completions) {
  auto& waiting = queues_of(lane).completions;
  std::size_t count = 0;
  for (; count < completions.size() && !waiting.empty(); waiting.pop_front()) {
    completions[count++] = waiting.front();
  }
  if (lane == Lane::tagged) passed_over_ -= std::min(passed_over_, count);
  return count;
}

void Mailbox::note_waits() {
  for (auto each = unfetched_.begin(); each != unfetched_.end();
       each = unfetched_.upper_bound({each->first.first, UINT64_MAX}))
    backlog_.note_offer(each->first.first);
  for (const Queues& queues : lanes_) {
    queues.receives.for_each([this](const Receive& receive) {
      if (receive.pattern.source != any_rank) backlog_.note_awaited(receive.pattern.source);
    });
  }
}

std::set<Rank> Mailbox::awaited_senders() {
  std::set<Rank> senders;
  filling_.for_each([&](const Receive& /*receive*/) { senders.insert(any_rank); });
  for (const Queues& queues : lanes_) {
    queues.receives.for_each([&](const Receive& receive) {
      const bool takes_orders = receive.lane == Lane::window && receive.pattern.source == any_rank;
      if (takes_orders || receive.pattern.is_standing) return;
      senders.insert(receive.lane == Lane::tagged ? receive.pattern.source : any_rank);
    });
  }
  return senders;
}

bool Mailbox::has_target_completion() {
  const auto& waiting = completions_of(Lane::window);
  for (; passed_over_ < waiting.size(); ++passed_over_) {
    const Completion& next = waiting[passed_over_];
    if (next.lane == Lane::window && static_cast<Listener*>(next.context)->is_target()) return true;
  }
  return false;
}

Completion Mailbox::take_target_completion() {
  auto& waiting = completions_of(Lane::window);
  const auto place = waiting.begin() + static_cast<std::ptrdiff_t>(passed_over_);
  const Completion completion = *place;
  waiting.erase(place);
  return completion;
}

Mailbox::ReceiveTarget Mailbox::arriving(Lane lane, const Label& label, std::size_t bytes) {
  if (Receive* receive = queues_of(lane).receives.take_match(label)) {
    filling_.push_back(receive->by_pattern);
    return bind(*receive, label, bytes);
  }
  Unexpected& message = new_unexpected(lane, label, bytes, Body::follows);
  return {{body_after(message), bytes}, static_cast<Target*>(&message)};
}

// An unexpected message joins its queue only now that it is whole. Order is kept all the same,
// because nothing else comes from its sender in the meantime.
void Mailbox::landed(void* token) {
  Target& target = *static_cast<Target*>(token);
  if (!target.is_receive) {
    auto& message = static_cast<Unexpected&>(target);
    return message.body == Body::being_fetched ? end_fetch(message) : match_or_queue(message);
  }
  auto& receive = static_cast<Receive&>(target);
  receive.by_pattern.unlink();
  complete(receive, Completion::Kind::received);
}

void Mailbox::offered(Lane lane, const Label& label, std::size_t bytes, std::uint64_t offer,
                      bool mpi_buffers_long_messages) {
  Unexpected& message = new_unexpected(lane, label, bytes, Body::at_peer);
  message.offer = offer;
  if (!label.may_stay) return match_or_queue(message);
  message.brake = class_of_offer(bytes, !mpi_buffers_long_messages && is_neighbour(label.peer));
  const Backlog::Key key{label.peer, message.brake};
  unfetched_.emplace(std::pair(key, offer), &message);
  match_or_queue(message);
  fetch_offers(key);
}

bool Mailbox::has_unfetched_offers(Rank sender) const {
  const auto first = unfetched_.lower_bound({{sender, Brake::credit}, 0});
  return first != unfetched_.end() && first->first.first.first == sender;
}

void Mailbox::fetch_offers() {
  for (auto each = unfetched_.begin(); each != unfetched_.end();) {
    const Backlog::Key key = each->first.first;
    fetch_offers(key);
    each = unfetched_.upper_bound({key, UINT64_MAX});
  }
}

// The message keeps its place in the order of matching.
void Mailbox::fetch_offers(const Backlog::Key& key) {
  const auto [sender, brake] = key;
  while (!backlog_.is_ahead(sender, brake)) {
    const auto oldest = unfetched_.lower_bound({key, 0});
    if (oldest == unfetched_.end() || oldest->first.first != key) return;
    Unexpected& message = *unfetched_.extract(oldest).mapped();
    const std::size_t bytes = message.message_bytes;
    auto* const body = static_cast<std::byte*>(memory_.allocate(bytes));
    message.body = Body::being_fetched;
    message.own_buffer = body;
    backlog_.add(sender, bytes, brake);
    channels_.accept(sender, message.offer, {{body, bytes}, static_cast<Target*>(&message)});
  }
}

void Mailbox::end_fetch(Unexpected& message) {
  message.body = Body::fetched;
  auto* const receive = static_cast<Receive*>(message.own_context);
  if (receive == nullptr) return;
  receive->by_pattern.unlink();
  deliver(message, *receive);
}

void Mailbox::sent(Lane lane, void* context) {
  completions_of(lane).push_back(
      {.context = context, .kind = Completion::Kind::sent, .lane = lane});
}

Receive& Mailbox::new_receive(Lane lane, const Pattern& pattern, MutableByteView buffer,
                              void* context) {
  return *new (memory_.allocate(sizeof(Receive)))
      Receive{{.lane = lane, .is_receive = true}, pattern, buffer, context};
}

Unexpected& Mailbox::new_unexpected(Lane lane, const Label& label, std::size_t bytes, Body body) {
  // Offers alone may fill as much as messages may, before their senders are held back.
  constexpr std::size_t offers_max = Backlog::crowded_bytes / (2 * sizeof(Unexpected));
  const bool is_bounded = label.may_stay && unfetched_.size() < offers_max;
  backlog_.add(label.peer, memory_bytes(body, bytes), is_bounded ? Brake::sender : Brake::credit);
  return *new (memory_.allocate(memory_bytes(body, bytes)))
      Unexpected{{.lane = lane, .label = label, .message_bytes = bytes}, body};
}

void Mailbox::match_or_queue(Unexpected& message) {
  Queues& queues = queues_of(message.lane);
  Receive* const receive = queues.receives.take_match(message.label);
  if (receive == nullptr) return queues.unexpected.add(message);
  deliver(message, *receive);
}

void Mailbox::deliver(Unexpected& message, Receive& receive) {
  const ReceiveTarget receive_target = bind(receive, message.label, message.message_bytes);
  if (message.body == Body::being_fetched) {
    message.own_context = &receive;
    return filling_.push_back(receive.by_pattern);
  }
  if (message.body == Body::at_peer) {
    unfetched_.erase({{message.label.peer, message.brake}, message.offer});
    filling_.push_back(receive.by_pattern);
    channels_.accept(message.label.peer, message.offer, receive_target);
  } else {
    fill(receive_target, message.body == Body::follows ? body_after(message) : message.own_buffer);
    complete(receive, Completion::Kind::received);
  }
  if (message.body == Body::at_own_sender) sent(message.lane, message.own_context);
  forget(message);
}

void Mailbox::forget(Unexpected& message) {
  const std::size_t bytes = memory_bytes(message.body, message.message_bytes);
  const std::size_t fetched_bytes = message.body == Body::fetched ? message.message_bytes : 0;
  if (message.body == Body::fetched)
    memory_.deallocate(const_cast<std::byte*>(message.own_buffer), fetched_bytes);
  backlog_.remove(message.label.peer, bytes + fetched_bytes);
  memory_.deallocate(&message, bytes);
}

void Mailbox::complete(Receive& receive, Completion::Kind kind) {
  backlog_.count_received(1);
  completions_of(receive.lane)
      .emplace_back(receive.context, kind, receive.label, receive.message_bytes, receive.buffer,
                    receive.lane);
  memory_.deallocate(&receive, sizeof receive);
}

}  // namespace ferry::rank
