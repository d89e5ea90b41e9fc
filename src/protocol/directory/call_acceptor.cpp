#include "protocol/directory/call_acceptor.h"

namespace ferry::protocol::directory {

using enum Refusal::Reason;

// A call is valid only once, and only for one epoch of the callee. This refuses a replayed call,
// and a call that arrives after a newer call from the same rank.
void CallAcceptor::on_call(Ticket ticket, const Call& call) {
  if (const auto queue = queues_.find(call.callee.rank); queue != queues_.end()) {
    Stamp& newest = queue->second.newest_calls[call.caller.rank];
    const Stamp stamp{call.caller.location.epoch, call.serial};
    if (stamp <= newest) return refuse(ticket, call, try_again);
    newest = stamp;
  }
  decide(ticket, call);
}

void CallAcceptor::decide(Ticket ticket, const Call& call) {
  const auto outdated = [this](const RankLocation& rank_location) {
    return rank_location.location.epoch < locations_.of(rank_location.rank).epoch;
  };
  if (outdated(call.callee)) return refuse(ticket, call, moved);
  if (outdated(call.caller)) return refuse(ticket, call, try_again);
  const auto found = queues_.find(call.callee.rank);
  if (found == queues_.end()) return refuse(ticket, call, not_here);
  const CallQueue& queue = found->second;
  if (queue.held || queue.presence == Presence::starting) return park(ticket, call);
  if (queue.epoch != call.callee.location.epoch) return refuse(ticket, call, not_here);
  if (queue.presence == Presence::exited) return refuse(ticket, call, exited);
  if (call.program > queue.program) return park(ticket, call);
  if (call.program < queue.program || queue.presence == Presence::program_ended)
    return refuse(ticket, call, exited);
  actions_.emplace_back(Admit{ticket, call});
}

void CallAcceptor::park(Ticket ticket, const Call& call) {
  const std::pair key{call.callee.rank, call.caller.rank};
  if (const auto older = parked_.extract(key)) {
    refuse(older.mapped().ticket, older.mapped().call, try_again);
  }
  if (parked_.size() == parked_calls_max) return refuse(ticket, call, try_again);
  parked_[key] = {ticket, call};
}

void CallAcceptor::refuse(Ticket ticket, const Call& call, Refusal::Reason reason) {
  actions_.emplace_back(Refuse{ticket, {reason, locations_.of(call.callee.rank)}});
}

void CallAcceptor::set_presence(Rank rank, Presence presence, Epoch epoch, std::uint32_t program) {
  CallQueue& queue = queues_[rank];
  const bool changed =
      queue.presence != presence || queue.epoch != epoch || queue.program != program;
  queue.presence = presence;
  queue.epoch = epoch;
  queue.program = program;
  if (changed || presence == Presence::absent) reconsider(rank);
}

void CallAcceptor::set_held(Rank rank, bool held) {
  queues_[rank].held = held;
  reconsider(rank);
}

void CallAcceptor::reconsider(Rank callee) {
  const auto queue = queues_.find(callee);
  if (queue == queues_.end()) return;
  if (queue->second.presence == Presence::absent && !queue->second.held) queues_.erase(queue);

  std::vector<Parked> calls;
  auto next = parked_.lower_bound({callee, 0});
  for (; next != parked_.end() && next->first.first == callee; next = parked_.erase(next)) {
    calls.push_back(next->second);
  }
  for (const auto& [ticket, call] : calls) decide(ticket, call);
}

std::optional<Epoch> CallAcceptor::running_epoch(Rank rank) const {
  const auto found = queues_.find(rank);
  if (found == queues_.end()) return std::nullopt;
  const CallQueue& queue = found->second;
  if (queue.held || queue.presence >= Presence::program_ended) return std::nullopt;
  return queue.epoch;
}

}  // namespace ferry::protocol::directory
