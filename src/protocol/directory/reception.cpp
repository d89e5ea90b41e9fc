#include "protocol/directory/reception.h"

namespace ferry::protocol::directory {

using enum Refusal::Reason;

// A call is good for one stay of the callee, and once. That turns away a replay, and a call that
// its successor has overtaken.
void Reception::on_call(Ticket ticket, const Call& call) {
  if (const auto desk = desks_.find(call.callee.rank); desk != desks_.end()) {
    Stamp& newest = desk->second.newest_calls[call.caller.rank];
    const Stamp stamp{call.caller.location.epoch, call.serial};
    if (stamp <= newest) return refuse(ticket, call, try_again);
    newest = stamp;
  }
  decide(ticket, call);
}

void Reception::decide(Ticket ticket, const Call& call) {
  const auto outdated = [this](const Sighting& sighting) {
    return sighting.location.epoch < locations_.of(sighting.rank).epoch;
  };
  if (outdated(call.callee)) return refuse(ticket, call, moved);
  if (outdated(call.caller)) return refuse(ticket, call, try_again);
  const auto found = desks_.find(call.callee.rank);
  if (found == desks_.end()) return refuse(ticket, call, not_here);
  const Desk& desk = found->second;
  if (desk.held || desk.presence == Presence::starting) return park(ticket, call);
  if (desk.epoch != call.callee.location.epoch) return refuse(ticket, call, not_here);
  if (desk.presence == Presence::exited) return refuse(ticket, call, exited);
  actions_.emplace_back(Admit{ticket, call});
}

void Reception::park(Ticket ticket, const Call& call) {
  const std::pair key{call.callee.rank, call.caller.rank};
  if (const auto older = parked_.extract(key)) {
    refuse(older.mapped().ticket, older.mapped().call, try_again);
  }
  if (parked_.size() == parked_calls_max) return refuse(ticket, call, try_again);
  parked_[key] = {ticket, call};
}

void Reception::refuse(Ticket ticket, const Call& call, Refusal::Reason reason) {
  actions_.emplace_back(Refuse{ticket, {reason, locations_.of(call.callee.rank)}});
}

void Reception::set_presence(Rank rank, Presence presence, Epoch epoch) {
  Desk& desk = desks_[rank];
  const bool changed = desk.presence != presence || desk.epoch != epoch;
  desk.presence = presence;
  desk.epoch = epoch;
  if (changed || presence == Presence::absent) reconsider(rank);
}

void Reception::set_held(Rank rank, bool held) {
  desks_[rank].held = held;
  reconsider(rank);
}

void Reception::reconsider(Rank callee) {
  const auto desk = desks_.find(callee);
  if (desk == desks_.end()) return;
  if (desk->second.presence == Presence::absent && !desk->second.held) desks_.erase(desk);

  std::vector<Parked> calls;
  auto next = parked_.lower_bound({callee, 0});
  for (; next != parked_.end() && next->first.first == callee; next = parked_.erase(next)) {
    calls.push_back(next->second);
  }
  for (const auto& [ticket, call] : calls) decide(ticket, call);
}

std::optional<Epoch> Reception::running_epoch(Rank rank) const {
  const auto found = desks_.find(rank);
  if (found == desks_.end()) return std::nullopt;
  const Desk& desk = found->second;
  if (desk.held || desk.presence == Presence::exited) return std::nullopt;
  return desk.epoch;
}

}  // namespace ferry::protocol::directory
