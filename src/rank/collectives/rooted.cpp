// Broadcast, gather and scatter. In the root's team the root speaks for the team, and in each other
// team its leader does. MPI wants the ranks' lengths to be equal, but libraries run programs whose
// lengths are not. So only a block's sender chooses its way, and tells the receiver.
#include <cstring>

#include "rank/collectives/algorithms.h"

namespace ferry::rank::collectives {
namespace {

constexpr std::size_t broadcast_piece_bytes = 64 * kibibyte;

// A tree of the teams, from the root's. The longer the message, the fewer copies share a link.
class BroadcastTree {
 public:
  BroadcastTree(const Call& call, std::size_t bytes)
      : call_(call),
        count_(call.roster->team_count()),
        own_((call.roster->team - call.roster->team_of[call.root] + count_) % count_),
        fan_out_(bytes < broadcast_piece_bytes            ? 4
                 : bytes < count_ * broadcast_piece_bytes ? 2
                                                          : 1) {}

  int parent() const { return speaker_at((own_ - 1) / fan_out_); }
  void send_to_children(Member& member, ByteView piece) const {
    for (int child = own_ * fan_out_ + 1; child <= (own_ + 1) * fan_out_ && child < count_; ++child)
      member.send(speaker_at(child), piece);
  }

 private:
  int speaker_at(int position) const {
    return speaker_of(call_, call_.roster->team_at(position - own_));
  }

  const Call& call_;
  const int count_;
  const int own_;
  const int fan_out_;
};

// Data that takes more than one message or post follows its length, which comes with note::more.
ByteView as_length(const std::size_t& bytes) {
  return std::as_bytes(std::span(&bytes, 1));
}

std::size_t length_in(ByteView message) {
  std::size_t bytes = 0;
  std::memcpy(&bytes, message.data(), sizeof bytes);
  return bytes;
}

Task pass_long_broadcast_on(Member& member, std::size_t bytes) {
  const Call& call = member.call;
  const bool is_root = call.root == member.roster().rank;
  const BroadcastTree tree(call, bytes);
  const MutableByteView own = is_root ? call.in[0] : call.out[0];
  const Scratch whole(member.memory(), own.size() < bytes ? bytes : 0);
  const MutableByteView buffer = own.size() < bytes ? whole.all() : own.first(bytes);
  while (member.outcome.bytes < bytes) {
    const MutableByteView piece = piece_of(buffer, member.outcome.bytes, broadcast_piece_bytes);
    if (!is_root) {
      member.receive(tree.parent(), piece);
      co_await member.all_received();
    }
    member.outcome.bytes += piece.size();
    tree.send_to_children(member, piece);
    co_await member.room_for(piece.size());
    if (member.outcome.bytes < bytes) member.add_notes(note::more);
    member.post(piece, member.to_all(piece.size()));
    member.take_note(note::more);
    member.team.end_step();
  }
  member.deliver(whole.all(), own);
  co_await member.all_messages_done();
}

Task pass_broadcast_on(Member& member) {
  const Call& call = member.call;
  const bool is_root = call.root == member.roster().rank;
  const BroadcastTree tree(call, 0);
  std::optional<Scratch> received;
  ByteView first = call.in[0];
  if (!is_root) {
    co_await member.receive_whole(tree.parent(), received);
    first = received->all();
  } else if (first.size() >= broadcast_piece_bytes) {
    first = as_length(call.in.bytes);
    member.add_notes(note::more);
  }
  tree.send_to_children(member, first);
  if (member.take_note(note::more)) {
    co_await pass_long_broadcast_on(member, length_in(first));
    co_return;
  }
  co_await member.room_for(first.size());
  member.post(first, member.to_all(first.size()));
  member.team.end_step();
  member.outcome.bytes = first.size();
  if (!is_root) member.deliver(first, call.out[0]);
  co_await member.all_messages_done();
}

Task read_broadcast(Member& member, int place) {
  for (bool has_more = true; has_more; has_more = member.take_note(note::more)) {
    co_await member.post_from(place);
    const ByteView piece = member.read(place);
    member.deliver(piece, piece_of(member.call.out[0], member.outcome.bytes, piece.size()));
    member.outcome.bytes += piece.size();
    member.team.end_step();
  }
}

// Whether the blocks of a gather or a scatter pass through the team's speaker. If not, each is a
// message between its rank and the root.
bool goes_by_speaker(const Call& call, int team, std::size_t block_bytes) {
  const bool is_roots = call.roster->team_of[call.root] == team;
  if (is_roots) return block_bytes <= Board::post_bytes_max;
  return block_bytes * call.roster->teams[team].size() <= Board::post_bytes_max;
}

// A gather's parcel has the lengths of a team's blocks, and then the blocks with no gaps.
using BlockLength = std::uint32_t;
constexpr BlockLength comes_as_message = UINT32_MAX;

void unpack_parcel(Member& member, ByteView parcel, std::span<const int> ranks) {
  ByteView blocks = parcel.subspan(ranks.size() * sizeof(BlockLength));
  for (std::size_t place = 0; place < ranks.size(); ++place) {
    const MutableByteView room = member.call.out[ranks[place]];
    BlockLength length = 0;
    std::memcpy(&length, &parcel[place * sizeof length], sizeof length);
    if (length == comes_as_message) {
      member.receive(ranks[place], room);
    } else {
      member.deliver(blocks.first(length), room);
      blocks = blocks.subspan(length);
    }
  }
}

Task gather_at_root(Member& member) {
  const Roster& roster = member.roster();
  member.team.has_posts_from_first(roster.mate_count());
  for (const int rank : roster.mates()) {
    if (rank == roster.rank) continue;
    co_await member.post_from(roster.place_of[rank]);
    member.deliver(member.read(roster.place_of[rank]), member.call.out[rank]);
    if (member.take_note(note::more)) member.receive(rank, member.call.out[rank]);
  }
  member.team.end_step();
  for (int distance = 1; distance < roster.team_count(); ++distance) {
    std::optional<Scratch> parcel;
    co_await member.receive_whole(roster.ranks_at(distance).front(), parcel);
    unpack_parcel(member, parcel->all(), roster.ranks_at(distance));
  }
}

Task gather_at_speaker(Member& member) {
  const Call& call = member.call;
  const Roster& roster = member.roster();
  const bool packs_own = goes_by_speaker(call, roster.team, call.in.bytes);
  const auto part_from = [&](int place) {
    if (place != roster.place) return member.team.part_from(place);
    return packs_own ? Team::Part{call.in[0]} : Team::Part{{}, note::more};
  };
  co_await member.posts_from_first(roster.mate_count());
  member.add_notes(member.team.notes_seen() & ~note::more);
  std::size_t bytes = 0;
  for (int place = 0; place < roster.mate_count(); ++place)
    bytes += sizeof(BlockLength) + part_from(place).bytes.size();
  const Scratch parcel(member.memory(), bytes);
  std::byte* end = parcel.at(roster.mate_count() * sizeof(BlockLength));
  for (int place = 0; place < roster.mate_count(); ++place) {
    const Team::Part part = part_from(place);
    const BlockLength length = (part.notes & note::more) != 0
                                   ? comes_as_message
                                   : static_cast<BlockLength>(part.bytes.size());
    std::memcpy(parcel.at(place * sizeof length), &length, sizeof length);
    end = copy_bytes(part.bytes, end);
  }
  member.team.end_step();
  member.send(call.root, parcel.all());
  if (!packs_own) member.send(call.root, call.in[0]);
  co_await member.all_messages_done();
}

Task give_to_gather(Member& member) {
  const Call& call = member.call;
  const Roster& roster = member.roster();
  const bool is_posted = goes_by_speaker(call, roster.team, call.in.bytes);
  const ByteView post = is_posted ? call.in[0] : ByteView();
  co_await member.room_for(post.size());
  if (!is_posted) member.add_notes(note::more);
  member.post(post, member.address(roster.place_of[speaker_of(call, roster.team)], 1, post.size()));
  member.team.end_step();
  if (member.take_note(note::more)) member.send(call.root, call.in[0]);
}

bool fit_one_post(std::size_t block_bytes, std::span<const int> ranks) {
  return block_bytes * ranks.size() <= Board::post_bytes_max;
}

// As many blocks as fit make one post. `block_of` takes a place, and only the dealer calls it.
Task deal_to_team(Member& member, int dealer, std::size_t bytes, auto block_of) {
  const Roster& roster = member.roster();
  const int in_post = fit_one_post(bytes, roster.mates())
                          ? roster.mate_count()
                          : static_cast<int>(Board::post_bytes_max / bytes);
  for (int first = 0; first < roster.mate_count(); first += in_post) {
    const Address address =
        member.address(first, std::min(in_post, roster.mate_count() - first), bytes, bytes);
    if (roster.place == dealer) {
      co_await member.room_for(address.all_bytes());
      std::byte* room = member.team.room(address.all_bytes());
      const PartWriter writer(address.all_bytes(), PartWriter::Writers::one);
      for (int place = first; address.includes(place); ++place, room += bytes) {
        if (place != dealer) writer.copy(block_of(place), room);
      }
      member.team.post(address);
    } else if (address.includes(roster.place)) {
      co_await member.post_from(dealer);
      member.deliver(member.read(dealer), member.call.out[0]);
    }
    member.team.end_step();
  }
}

Task post_length(Member& member, std::size_t bytes) {
  co_await member.room_for(sizeof bytes);
  member.add_notes(note::more);
  member.post(as_length(bytes), member.to_all(sizeof bytes));
  member.take_note(note::more);
  member.team.end_step();
}

// A team gets a parcel if its blocks fit one post. Returns the end of the room that it has used.
std::byte* scatter_to_team(Member& member, std::span<const int> ranks, std::byte* room) {
  const Blocks& in = member.call.in;
  if (fit_one_post(in.bytes, ranks)) {
    const ByteView parcel(room, in.bytes * ranks.size());
    for (const int rank : ranks) room = copy_bytes(in[rank], room);
    member.send(ranks.front(), parcel);
    return room;
  }
  member.add_notes(note::more);
  member.send(ranks.front(), as_length(in.bytes));
  member.take_note(note::more);
  for (const int rank : ranks) member.send(rank, in[rank]);
  return room;
}

Task scatter_from_root(Member& member) {
  const Roster& roster = member.roster();
  const Blocks& in = member.call.in;
  const auto block_of = [&](int place) { return in[roster.mates()[place]]; };
  if (!fit_one_post(in.bytes, roster.mates())) co_await post_length(member, in.bytes);
  if (goes_by_speaker(member.call, roster.team, in.bytes)) {
    co_await deal_to_team(member, roster.place, in.bytes, block_of);
  } else {
    for (const int rank : roster.mates()) {
      if (rank != roster.rank) member.send(rank, in[rank]);
    }
  }
  std::size_t packed_bytes = 0;
  for (int distance = 1; distance < roster.team_count(); ++distance) {
    const std::span<const int> ranks = roster.ranks_at(distance);
    if (fit_one_post(in.bytes, ranks)) packed_bytes += in.bytes * ranks.size();
  }
  const Scratch parcels(member.memory(), packed_bytes);
  std::byte* room = parcels.at(0);
  for (int distance = 1; distance < roster.team_count(); ++distance)
    room = scatter_to_team(member, roster.ranks_at(distance), room);
  co_await member.all_messages_done();
}

Task scatter_from_speaker(Member& member) {
  const Call& call = member.call;
  std::optional<Scratch> parcel;
  co_await member.receive_whole(call.root, parcel);
  if (member.take_note(note::more)) {
    member.receive(call.root, call.out[0]);
    co_await post_length(member, length_in(parcel->all()));
    co_return;
  }
  const std::size_t bytes = parcel->all().size() / member.roster().mate_count();
  const auto block_of = [&](int place) { return parcel->all().subspan(place * bytes, bytes); };
  co_await deal_to_team(member, member.roster().place, bytes, block_of);
  member.deliver(block_of(member.roster().place), call.out[0]);
}

Task take_from_scatter(Member& member, int dealer) {
  const Call& call = member.call;
  co_await member.post_from(dealer);
  const ByteView first = member.read(dealer);
  if (!member.take_note(note::more)) {
    member.deliver(first, call.out[0]);
    co_return member.team.end_step();
  }
  const std::size_t bytes = length_in(first);
  member.team.end_step();
  if (!goes_by_speaker(call, member.roster().team, bytes))
    co_return member.receive(call.root, call.out[0]);
  co_await deal_to_team(member, dealer, bytes, [](int /*place*/) { return ByteView(); });
}

}  // namespace

int speaker_of(const Call& rooted, int team) {
  return rooted.roster->team_of[rooted.root] == team ? rooted.root
                                                     : rooted.roster->teams[team].front();
}

Task broadcast(Member& member) {
  const Roster& roster = member.roster();
  const int speaker = speaker_of(member.call, roster.team);
  return speaker == roster.rank ? pass_broadcast_on(member)
                                : read_broadcast(member, roster.place_of[speaker]);
}

Task gather(Member& member) {
  const Call& call = member.call;
  const Roster& roster = member.roster();
  if (call.root == roster.rank) return gather_at_root(member);
  return speaker_of(call, roster.team) == roster.rank ? gather_at_speaker(member)
                                                      : give_to_gather(member);
}

Task scatter(Member& member) {
  const Roster& roster = member.roster();
  if (member.call.root == roster.rank) return scatter_from_root(member);
  const int speaker = speaker_of(member.call, roster.team);
  return speaker == roster.rank ? scatter_from_speaker(member)
                                : take_from_scatter(member, roster.place_of[speaker]);
}

}  // namespace ferry::rank::collectives
