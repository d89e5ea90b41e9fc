// Broadcast, gather and scatter. In the root's team the root speaks for the team, and in each other
// team its leader does.
#include "rank/collectives/algorithms.h"

namespace ferry::rank::collectives {
namespace {

constexpr std::size_t broadcast_piece_bytes = 64 * kibibyte;

int speaker_of(const Call& call, int team) {
  return call.roster->team_of[call.root] == team ? call.root : call.roster->teams[team].front();
}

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

// The root says where the message ends, so a receiver that expects another length stays in step.
Task pass_broadcast_on(Member& member) {
  const Call& call = member.call;
  const bool is_root = call.root == member.roster().rank;
  const MutableByteView buffer = is_root ? call.in[0] : call.out[0];
  const BroadcastTree tree(call, buffer.size());
  for (bool has_more = true; has_more; has_more = member.take_note(note::more)) {
    MutableByteView piece = piece_of(buffer, member.outcome.bytes, broadcast_piece_bytes);
    if (!is_root) {
      member.receive(tree.parent(), piece);
      co_await member.all_received();
      piece = piece_of(piece, 0, member.last_received_bytes());
    }
    member.outcome.bytes += piece.size();
    if (is_root && member.outcome.bytes < buffer.size()) member.add_notes(note::more);
    tree.send_to_children(member, piece);
    co_await member.room_for(piece.size());
    member.post(piece, member.to_all(piece.size()));
    member.team.end_step();
  }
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

// The root's blocks may have another length than those of the ranks. MPI forbids that, but
// libraries let a receive have more room than it needs. All ranks go by the length that they have
// in common.
std::size_t common_block_bytes(const Call& call) {
  const bool gathers = call.kind == Call::Kind::gather;
  const Blocks& own = gathers ? call.in : call.out;
  return own.count > 0 ? own.bytes : (gathers ? call.out : call.in).bytes;
}

// `block_of` takes a place.
Task collect_from_team(Member& member, auto block_of) {
  const Roster& roster = member.roster();
  member.team.has_posts_from_first(roster.mate_count());
  for (int place = 0; place < roster.mate_count(); ++place) {
    if (place == roster.place) continue;
    co_await member.post_from(place);
    member.deliver(member.read(place), block_of(place));
  }
  member.team.end_step();
}

// As many blocks as fit make one post. Only the dealer's `bytes` count.
Task deal_to_team(Member& member, int dealer, std::size_t bytes, auto block_of) {
  const Roster& roster = member.roster();
  const auto in_post = static_cast<int>(Board::post_bytes_max / common_block_bytes(member.call));
  bytes = std::min(bytes, Board::post_bytes_max / std::min(in_post, roster.mate_count()));
  for (int first = 0; first < roster.mate_count(); first += in_post) {
    const Address address =
        member.address(first, std::min(in_post, roster.mate_count() - first), bytes, bytes);
    if (roster.place == dealer) {
      co_await member.room_for(address.all_bytes());
      std::byte* room = member.team.room(address.all_bytes());
      const PartWriter writer(address.all_bytes(), PartWriter::Writers::one);
      for (int place = first; address.includes(place); ++place, room += bytes) {
        if (place != dealer) writer.copy(block_of(place).first(bytes), room);
      }
      member.team.post(address);
    } else if (address.includes(roster.place)) {
      co_await member.post_from(dealer);
      member.deliver(member.read(dealer), member.call.out[0]);
    }
    member.team.end_step();
  }
}

// For the root: the blocks of the other teams, as the messages that carry them.
class Parcels {
 public:
  Parcels(Member& member, const Blocks& blocks)
      : call_(member.call),
        blocks_(blocks),
        block_bytes_(call_.in.count > 0 ? call_.in.bytes : blocks.bytes),
        parcel_bytes_(block_bytes_ *
                      std::min<std::size_t>(call_.roster->largest_team_size,
                                            Board::post_bytes_max / common_block_bytes(call_))),
        scratch_(member.memory(), parcel_bytes_ * (call_.roster->team_count() - 1)) {}

  // `visit` takes a rank and its message.
  void for_each_message(auto visit) const {
    for (int distance = 1; distance < call_.roster->team_count(); ++distance) {
      const std::span<const int> ranks = call_.roster->ranks_at(distance);
      if (is_packed(distance)) {
        visit(ranks.front(), MutableByteView(start_of(distance), ranks.size() * block_bytes_));
      } else {
        for (const int rank : ranks) visit(rank, blocks_[rank]);
      }
    }
  }

  // `visit` takes a block and its place in a message.
  void for_each_packed_block(auto visit) const {
    for (int distance = 1; distance < call_.roster->team_count(); ++distance) {
      if (!is_packed(distance)) continue;
      for (const int rank : call_.roster->ranks_at(distance)) {
        std::byte* const start = start_of(distance) + call_.roster->place_of[rank] * block_bytes_;
        visit(blocks_[rank], MutableByteView(start, block_bytes_));
      }
    }
  }

 private:
  bool is_packed(int distance) const {
    return goes_by_speaker(call_, call_.roster->team_at(distance), common_block_bytes(call_));
  }
  std::byte* start_of(int distance) const { return scratch_.at((distance - 1) * parcel_bytes_); }

  const Call& call_;
  const Blocks& blocks_;
  const std::size_t block_bytes_;  // as sent
  const std::size_t parcel_bytes_;
  const Scratch scratch_;
};

Task gather_at_root(Member& member) {
  const Blocks& out = member.call.out;
  const Parcels parcels(member, out);
  parcels.for_each_message([&](int rank, MutableByteView room) { member.receive(rank, room); });
  const auto block_of = [&](int place) { return out[member.roster().mates()[place]]; };
  if (goes_by_speaker(member.call, member.roster().team, common_block_bytes(member.call))) {
    co_await collect_from_team(member, block_of);
  } else {
    for (const int rank : member.roster().mates()) {
      if (rank != member.call.root) member.receive(rank, out[rank]);
    }
  }
  co_await member.all_received();
  parcels.for_each_packed_block(
      [&](MutableByteView block, ByteView packed) { member.deliver(packed, block); });
}

Task gather_at_speaker(Member& member) {
  const Roster& roster = member.roster();
  const ByteView own = member.call.in[0];
  const Scratch parcel(member.memory(), own.size() * roster.mate_count());
  const auto block_of = [&](int place) {
    return parcel.all().subspan(place * own.size(), own.size());
  };
  copy_bytes(own, parcel.at(0));
  co_await collect_from_team(member, block_of);
  member.send(member.call.root, parcel.all());
  co_await member.all_messages_done();
}

Task give_to_gather(Member& member) {
  const Call& call = member.call;
  const Roster& roster = member.roster();
  const ByteView own = call.in[0];
  if (!goes_by_speaker(call, roster.team, own.size())) co_return member.send(call.root, own);
  co_await member.room_for(own.size());
  member.post(own, member.address(roster.place_of[speaker_of(call, roster.team)], 1, own.size()));
  member.team.end_step();
}

Task scatter_from_root(Member& member) {
  const Roster& roster = member.roster();
  const Blocks& in = member.call.in;
  const Parcels parcels(member, in);
  const auto block_of = [&](int place) { return in[roster.mates()[place]]; };
  if (goes_by_speaker(member.call, roster.team, common_block_bytes(member.call))) {
    co_await deal_to_team(member, roster.place, in.bytes, block_of);
  } else {
    for (const int rank : roster.mates()) {
      if (rank != roster.rank) member.send(rank, in[rank]);
    }
  }
  parcels.for_each_packed_block(
      [](ByteView block, MutableByteView packed) { copy_bytes(block, packed.data()); });
  parcels.for_each_message([&](int rank, ByteView message) { member.send(rank, message); });
  co_await member.all_messages_done();
}

Task take_from_scatter(Member& member) {
  const Call& call = member.call;
  const Roster& roster = member.roster();
  const MutableByteView own = call.out[0];
  if (!goes_by_speaker(call, roster.team, own.size())) co_return member.receive(call.root, own);
  const int speaker = speaker_of(call, roster.team);
  const Scratch parcel(member.memory(),
                       speaker == roster.rank ? own.size() * roster.mate_count() : 0);
  std::size_t bytes = own.size();
  const auto block_of = [&](int place) { return parcel.all().subspan(place * bytes, bytes); };
  if (speaker == roster.rank) {
    member.receive(call.root, parcel.all());
    co_await member.all_received();
    bytes = std::min(bytes, member.last_received_bytes() / roster.mate_count());
    copy_bytes(block_of(roster.place), own.data());
  }
  co_await deal_to_team(member, roster.place_of[speaker], bytes, block_of);
}

}  // namespace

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
  const bool collects = speaker_of(call, roster.team) == roster.rank &&
                        goes_by_speaker(call, roster.team, call.in.bytes);
  return collects ? gather_at_speaker(member) : give_to_gather(member);
}

Task scatter(Member& member) {
  return member.call.root == member.roster().rank ? scatter_from_root(member)
                                                  : take_from_scatter(member);
}

}  // namespace ferry::rank::collectives
