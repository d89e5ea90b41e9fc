// Each rank sends its block to one rank of each other team. Then each posts all the blocks that it
// has, its own first.
#include "rank/collectives/algorithms.h"

namespace ferry::rank::collectives {
namespace {

// The first few ranks of the team each have the block of one of `owners`.
Task share_blocks(Member& member, std::span<const int> owners) {
  // It bounds what a rank must copy when it leaves the board.
  constexpr std::size_t step_bytes_max = 2 * mebibyte;
  const std::size_t piece_bytes = std::min(64 * kibibyte, share_of(step_bytes_max, owners.size()));
  const Blocks& out = member.call.out;
  const int own = member.roster().place;
  const auto count = static_cast<int>(owners.size());
  std::size_t longest_bytes = 0;
  for (const int owner : owners) longest_bytes = std::max(longest_bytes, out[owner].size());
  for (std::size_t offset = 0; offset < longest_bytes; offset += piece_bytes) {
    if (own < count) {
      const ByteView piece = piece_of(out[owners[own]], offset, piece_bytes);
      co_await member.room_for(piece.size());
      member.post(piece, member.to_all(piece.size()));
    }
    member.team.has_posts_from_first(count);
    for (int turn = 1; turn <= count; ++turn) {
      const int place = (own + turn) % count;
      if (place == own) continue;
      co_await member.post_from(place);
      member.deliver(member.read(place), piece_of(out[owners[place]], offset, piece_bytes));
    }
    member.team.end_step();
  }
}

}  // namespace

Task long_allgather(Member& member) {
  const Roster& roster = member.roster();
  const Blocks& out = member.call.out;
  const std::size_t mate_count = roster.mate_count();
  for (int distance = 1; distance < roster.team_count(); ++distance) {
    const std::span<const int> others = roster.ranks_at(distance);
    for (std::size_t place = roster.place; place < others.size(); place += mate_count)
      member.receive(others[place], out[others[place]]);
    member.send(others[roster.place % others.size()], out[roster.rank]);
  }
  co_await share_blocks(member, roster.mates());
  co_await member.all_received();
  for (int distance = 1; distance < roster.team_count(); ++distance) {
    const std::span<const int> others = roster.ranks_at(distance);
    for (std::size_t first = 0; first < others.size(); first += mate_count)
      co_await share_blocks(member, piece_of(others, first, mate_count));
  }
}

}  // namespace ferry::rank::collectives
