#include "rank/collectives/member.h"

#include "rank/collectives/algorithms.h"

namespace ferry::rank::collectives {

void Member::begin(const Call& new_call) {
  call = new_call;
  outcome = {};
  waits_ = 0;
  receives_ = {.notes = call.notes | (team.has_board() ? 0 : note::out_of_date)};
  team.learn(roster());
  task_.emplace(carry_out(*this)).start();
}

std::optional<Outcome> Member::take_outcome() {
  if (!task_->has_ended()) return std::nullopt;
  task_.reset();
  outcome.notes = notes();
  outcome.is_truncated |= receives_.is_truncated;
  return outcome;
}

Address Member::address(int first, int count, std::size_t bytes, std::size_t stride) const {
  return {static_cast<std::uint16_t>(first), static_cast<std::uint16_t>(count),
          static_cast<std::uint32_t>(bytes), static_cast<std::uint32_t>(stride), notes()};
}

void Member::post(ByteView bytes, const Address& address) {
  copy_bytes(bytes, team.room(bytes.size()));
  team.post(address);
}

ByteView Member::read(int place) {
  const Team::Part part = team.part_from(place);
  add_notes(part.notes);
  return part.bytes;
}

void Member::deliver(ByteView bytes, MutableByteView room) {
  outcome.is_truncated |= bytes.size() > room.size();
  copy_bytes(piece_of(bytes, 0, room.size()), room.data());
}

void Member::send(int rank, ByteView message) {
  ++sends_.count;
  carrier_.send({roster().seats[rank].rank, roster().id, notes()}, message, &sends_);
}

void Member::receive(int rank, MutableByteView buffer) {
  ++receives_.count;
  carrier_.receive({roster().seats[rank].rank, roster().id}, buffer, &receives_);
}

}  // namespace ferry::rank::collectives
