// Blocks within a team go by posts. A long block for another team is a message of its own. Short
// ones are bundled, so that each pair of teams exchanges one message.
#include <cstring>

#include "rank/collectives/algorithms.h"

namespace ferry::rank::collectives {
namespace {

// `outgoing` and `incoming` take a place, and the rank's own is left out. A piece of uneven blocks
// begins with its length, and only the posts tell when those are over.
Task swap_within_team(Member& member, bool is_uneven, auto outgoing, auto incoming) {
  const int count = member.roster().mate_count();
  const int own = member.roster().place;
  const std::size_t header_bytes = is_uneven ? sizeof(std::size_t) : 0;
  const std::size_t piece_bytes =
      Board::post_bytes_max / count / cache_line_bytes * cache_line_bytes - header_bytes;
  std::size_t longest_bytes = 0;
  for (int turn = 1; turn < count; ++turn)
    longest_bytes = std::max(longest_bytes, outgoing((own + turn) % count).size());
  for (std::size_t done = 0; done == 0 || member.take_note(note::more); done += piece_bytes) {
    const std::size_t left = longest_bytes - std::min(longest_bytes, done);
    const std::size_t stride = header_bytes + std::min(left, piece_bytes);
    if (left > piece_bytes) member.add_notes(note::more);
    co_await member.room_for(count * stride);
    std::byte* room = member.team.room(count * stride);
    const PartWriter writer(count * stride, PartWriter::Writers::all);
    for (int place = 0; place < count; ++place, room += stride) {
      if (place == own) continue;
      const ByteView piece = piece_of(outgoing(place), done, piece_bytes);
      if (const std::size_t bytes = piece.size(); is_uneven)
        std::memcpy(room, &bytes, sizeof bytes);
      writer.copy(piece, room + header_bytes);
    }
    member.team.post(member.address(0, count, stride, stride));
    co_await member.posts_from_first(count);
    for (int turn = 1; turn < count; ++turn)
      __builtin_prefetch(member.read((own + turn) % count).data());
    for (int turn = 1; turn < count; ++turn) {
      const int place = (own + turn) % count;
      const ByteView part = member.read(place);
      std::size_t bytes = part.size();
      if (is_uneven) std::memcpy(&bytes, part.data(), sizeof bytes);
      member.deliver(piece_of(part, header_bytes, bytes),
                     piece_of(incoming(place), done, piece_bytes));
    }
    member.team.end_step();
  }
}

Task swap_own_blocks(Member& member) {
  const Call& call = member.call;
  return swap_within_team(
      member, call.in.uneven != nullptr,
      [&call](int place) { return call.in[call.roster->mates()[place]]; },
      [&call](int place) { return call.out[call.roster->mates()[place]]; });
}

// A bundled block takes a slot as long as its receiver's room, after its own length. One that is
// too long keeps one byte too many, so that its receiver notices.
using SlotLength = std::uint16_t;

std::size_t slot_bytes(const Call& call) {
  return sizeof(SlotLength) + call.out.bytes + 1;
}

void fill_slot(MutableByteView slot, ByteView block) {
  block = piece_of(block, 0, slot.size() - sizeof(SlotLength));
  const auto length = static_cast<SlotLength>(block.size());
  std::memcpy(slot.data(), &length, sizeof length);
  copy_bytes(block, &slot[sizeof length]);
}

ByteView block_in(const std::byte* slot) {
  SlotLength length = 0;
  std::memcpy(&length, slot, sizeof length);
  return {slot + sizeof length, length};
}

// The ranks of a team take the other teams in turn, and each is the courier for those that it has.
// This calls `visit` with each of a courier's teams, and how many ranks its earlier ones have.
std::size_t for_each_team_of(const Roster& roster, int courier, auto visit) {
  std::size_t earlier = 0;
  for (int distance = courier + 1; distance < roster.team_count();
       distance += roster.mate_count()) {
    visit(distance, earlier);
    earlier += roster.ranks_at(distance).size();
  }
  return earlier;
}

// `table` has a row of blocks for each rank of the team, and a column for each rank of the
// courier's teams. It holds what the team sends, and then what the team receives. A bundle is
// ordered by receiver, and then by sender.
Task carry_bundles(Member& member, MutableByteView table) {
  const Roster& roster = member.roster();
  const std::size_t bytes = slot_bytes(member.call);
  const std::size_t rows = roster.mate_count();
  const std::size_t row_bytes = table.size() / rows;
  const Scratch sent(member.memory(), table.size());
  const Scratch received(member.memory(), table.size());
  for_each_team_of(roster, roster.place, [&](int distance, std::size_t earlier) {
    const std::span<const int> others = roster.ranks_at(distance);
    const std::size_t start = earlier * rows * bytes;
    std::byte* end = sent.at(start);
    for (std::size_t column = earlier; column < earlier + others.size(); ++column) {
      for (std::size_t row = 0; row < rows; ++row)
        end = copy_bytes(table.subspan(row * row_bytes + column * bytes, bytes), end);
    }
    const int peer = others[(roster.team_count() - distance - 1) % others.size()];
    member.receive(peer, {received.at(start), others.size() * rows * bytes});
    member.send(peer, {sent.at(start), end});
  });
  co_await swap_own_blocks(member);
  co_await member.all_messages_done();
  for_each_team_of(roster, roster.place, [&](int distance, std::size_t earlier) {
    const std::size_t run_bytes = roster.ranks_at(distance).size() * bytes;
    for (std::size_t row = 0; row < rows; ++row)
      copy_bytes({received.at(earlier * rows * bytes + row * run_bytes), run_bytes},
                 &table[row * row_bytes + earlier * bytes]);
  });
}

Task bundled_all_to_all(Member& member) {
  const Call& call = member.call;
  const Roster& roster = member.roster();
  const std::size_t bytes = slot_bytes(call);
  std::pmr::vector<int> strangers(&member.memory());  // by courier
  std::pmr::vector<std::size_t> ends(1, std::size_t{0},
                                     &member.memory());  // of each courier's bytes
  for (int courier = 0; courier < roster.mate_count(); ++courier) {
    for_each_team_of(roster, courier, [&](int distance, std::size_t /*earlier*/) {
      std::ranges::copy(roster.ranks_at(distance), std::back_inserter(strangers));
    });
    ends.push_back(strangers.size() * bytes);
  }
  const Scratch own_row(member.memory(), ends.back());
  const auto with_courier = [&](int place) {
    return MutableByteView(own_row.at(ends[place]), own_row.at(ends[place + 1]));
  };
  const std::size_t row_bytes = with_courier(roster.place).size();
  const Scratch table(member.memory(), roster.mate_count() * row_bytes);
  const auto row_of = [&](int place) { return table.all().subspan(place * row_bytes, row_bytes); };

  for (std::size_t index = 0; index < strangers.size(); ++index)
    fill_slot({own_row.at(index * bytes), bytes}, call.in[strangers[index]]);
  co_await swap_within_team(member, true, with_courier, row_of);
  copy_bytes(with_courier(roster.place), row_of(roster.place).data());
  co_await carry_bundles(member, table.all());
  copy_bytes(row_of(roster.place), with_courier(roster.place).data());
  co_await swap_within_team(member, true, row_of, with_courier);
  for (std::size_t index = 0; index < strangers.size(); ++index)
    member.deliver(block_in(own_row.at(index * bytes)), call.out[strangers[index]]);
}

}  // namespace

bool is_bundled(const Call& all_to_all) {
  constexpr std::size_t block_bytes_max = 4 * kibibyte;
  constexpr std::size_t table_bytes_max = 4 * mebibyte;
  const Roster& roster = *all_to_all.roster;
  const std::size_t bytes = all_to_all.out.bytes;
  const std::size_t largest = roster.largest_team_size;
  return all_to_all.out.uneven == nullptr && roster.team_count() > 1 && bytes <= block_bytes_max &&
         bytes * largest * (largest + roster.team_count()) <= table_bytes_max;
}

Task all_to_all(Member& member) {
  const Call& call = member.call;
  const Roster& roster = member.roster();
  if (is_bundled(call)) return bundled_all_to_all(member);
  for (int turn = 1; roster.team_count() > 1 && turn < roster.size(); ++turn) {
    const int peer = (roster.rank + turn) % roster.size();
    if (roster.team_of[peer] == roster.team) continue;
    // Empty uneven blocks are not sent, so that a sparse exchange needs few links.
    if (!call.out[peer].empty()) member.receive(peer, call.out[peer]);
    if (call.in.uneven == nullptr || !call.in[peer].empty()) member.send(peer, call.in[peer]);
  }
  return swap_own_blocks(member);
}

}  // namespace ferry::rank::collectives
