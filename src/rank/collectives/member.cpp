#include "rank/collectives/member.h"

#include "base/timeouts/rank.h"
#include "rank/collectives/algorithms.h"

namespace ferry::rank::collectives {
namespace {

// It covers the lengths only where a receiver finds a block by its own idea of them.
Stamp stamp_of(const Call& call, std::uint64_t number) {
  std::uint64_t hash = 0;
  const auto add = [&](std::uint64_t value) { hash = (hash + value) * 0x9e37'79b9'7f4a'7c15; };
  add(number);
  add(static_cast<std::uint64_t>(call.kind));
  add(call.root);
  if (call.kind == Call::Kind::allgather)
    call.out.for_each_span([&](ByteView span) { add(span.size()); });
  if (call.kind == Call::Kind::all_to_all && is_bundled(call)) add(call.out.bytes);
  if (call.plan != nullptr) add(call.in.bytes);
  return static_cast<Stamp>(hash >> (64 - stamp_bits));
}

}  // namespace

void Member::begin(const Call& new_call) {
  call = new_call;
  outcome = {};
  waits_ = 0;
  const Stamp stamp = stamp_of(call, ++calls_);
  receives_ = {.notes = call.notes | (team.has_board() ? 0 : note::out_of_date), .stamp = stamp};
  history_.note_own(static_cast<std::uint32_t>(calls_), stamp);
  waits_long_at_ = never;
  has_told_neighbours_ = false;
  team.begin_call(roster(), stamp);
  task_.emplace(carry_out(*this)).start();
}

std::optional<Outcome> Member::take_outcome() {
  if (is_mismatched()) [[unlikely]]
    return Outcome{.is_mismatched = true};
  if (!task_->has_ended()) return std::nullopt;
  task_.reset();
  outcome.notes = notes();
  outcome.is_truncated |= receives_.is_truncated;
  return outcome;
}

bool Member::has_waited_long(Instant now) {
  waits_long_at_ = std::min(waits_long_at_, now + timeouts::long_collective);
  return now > waits_long_at_;
}

// Each team is a circle. So are the leaders, along the links that a barrier uses.
void Member::compare_with_neighbours() {
  differs_from_neighbour_ = history_.shows_mismatch();
  if (std::exchange(has_told_neighbours_, true)) return;
  const Roster& all = roster();
  const auto tell = [&](int rank) {
    if (rank == all.rank) return;
    carrier_.send(
        {all.seats[rank].rank, notice_bit | team.tag(), static_cast<std::uint32_t>(calls_)}, {},
        nullptr);
  };
  tell(all.mates()[(all.place + 1) % all.mate_count()]);
  if (all.place == 0) tell(all.ranks_at(-1).front());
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
  carrier_.send({roster().seats[rank].rank, team.tag(), notes()}, message, &sends_);
}

void Member::receive(int rank, MutableByteView buffer) {
  ++receives_.count;
  carrier_.receive(team.pattern_for(roster().seats[rank].rank), buffer, &receives_);
}

Task Member::receive_whole(int rank, std::optional<Scratch>& message) {
  const Rank sender = roster().seats[rank].rank;
  std::optional<ProbeResult> found;
  co_await until([&] { return (found = team.peek(sender)).has_value(); });
  OpenMessages open{.count = 1};
  carrier_.receive(team.pattern_for(sender), message.emplace(memory_, found->message_bytes).all(),
                   &open);
  co_await until([&] { return open.count == 0; });
  add_notes(open.notes);
}

}  // namespace ferry::rank::collectives
