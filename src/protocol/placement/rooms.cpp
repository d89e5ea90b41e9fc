#include "protocol/placement/rooms.h"

#include <algorithm>
#include <map>
#include <set>

namespace ferry::protocol::placement {
namespace {

using MovesByRank = std::map<Rank, MoveReport>;

// By destination. A source reports a move, and the root promises it, before it is booked.
std::map<NodeId, MovesByRank> find_departures(std::span<const NodeView> nodes,
                                              const Whereabouts& whereabouts,
                                              std::span<const MoveReport> promised) {
  MovesByRank latest;
  const auto enter = [&](const MoveReport& move) {
    if (move.rank < whereabouts.size() && whereabouts[move.rank] == move.source)
      latest[move.rank] = move;
  };
  for (const auto& [report, in_touch] : nodes) {
    for (const MoveReport& move : report.moves) {
      if (in_touch && move.source == report.node) enter(move);
    }
  }
  std::ranges::for_each(promised, enter);
  std::map<NodeId, MovesByRank> by_destination;
  for (const auto& [rank, move] : latest) by_destination[move.destination][rank] = move;
  return by_destination;
}

// The report's free slots and memory are those that are left beside its own list of arrivals.
Room describe(const NodeReport& report, MovesByRank unbooked, NodeId source,
              const std::map<Rank, std::uint64_t>& asking) {
  Room room{report.node, report.free_slots, report.free_memory_bytes};
  room.load = std::ranges::count(report.ranks, false, &RankReport::exited);
  for (const MoveReport& move : report.moves) {
    if (move.destination != report.node) continue;
    unbooked.erase(move.rank);
    if (const auto own = asking.find(move.rank); own != asking.end()) {
      room.slots += 1;
      room.memory_bytes += own->second;
      continue;
    }
    room.load += 1;
    room.copies += move.source != source ? 1 : 0;
  }
  for (const auto& [rank, move] : unbooked) {
    if (asking.contains(rank)) continue;
    room.take(move.memory_bytes);
    room.copies += move.source != source ? 1 : 0;
  }
  return room;
}

void assume(const move::Assumptions& assumed, Room& room) {
  for (const move::PlannedMove& planned : assumed.moves) {
    if (planned.destination != room.node) continue;
    room.take(planned.memory_bytes);
    room.copies += 1;
  }
}

}  // namespace

void Room::take(std::uint64_t rank_bytes) {
  slots -= std::min(slots, 1U);
  memory_bytes -= std::min(memory_bytes, rank_bytes);
  load += 1;
}

Whereabouts find_whereabouts(const JobSpec& spec, std::span<const NodeView> nodes) {
  Whereabouts whereabouts(spec.rank_count());
  std::vector<Epoch> epochs(spec.rank_count());
  for (NodeId node = 0; node < nodes.size(); ++node) {
    for (const RankReport& rank : nodes[node].report.ranks) {
      if (rank.rank >= epochs.size() || rank.epoch < epochs[rank.rank]) continue;
      epochs[rank.rank] = rank.epoch;
      whereabouts[rank.rank] = rank.exited ? std::nullopt : std::optional(node);
    }
  }
  return whereabouts;
}

std::vector<Room> find_rooms(const Request& request, std::span<const NodeView> nodes,
                             const Whereabouts& whereabouts, std::span<const MoveReport> promised) {
  std::map<Rank, std::uint64_t> asking;
  for (const LeavingGroup& group : request.groups) {
    for (const LeavingRank& each : group.ranks) asking[each.rank] = each.memory_bytes;
  }
  const std::set<NodeId> only(request.only.begin(), request.only.end());
  const std::set<NodeId> draining(request.assumed.draining.begin(), request.assumed.draining.end());
  std::map<NodeId, MovesByRank> departures = find_departures(nodes, whereabouts, promised);
  std::vector<Room> rooms;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (node == request.source || !is_open(nodes[node]) || draining.contains(node)) continue;
    if (!only.empty() && !only.contains(node)) continue;
    const NodeReport& report = nodes[node].report;
    const auto arriving = departures.find(node);
    Room room = describe(report, arriving != departures.end() ? arriving->second : MovesByRank(),
                         request.source, asking);
    assume(request.assumed, room);
    room.shares_disks = share_every_disk(report.disks, nodes[request.source].report.disks);
    room.has_other_software = report.disks.software != nodes[request.source].report.disks.software;
    room.followed = std::ranges::count(request.followed, node);
    rooms.push_back(room);
  }
  return rooms;
}

bool is_scattered(const JobSpec& spec, std::span<const Rank> ranks, NodeId source,
                  std::span<const NodeView> nodes, const Whereabouts& whereabouts) {
  const auto& residents = nodes[source].report.ranks;
  const auto own = std::ranges::find(residents, ranks.front(), &RankReport::rank);
  if (own != residents.end() && own->has_store) return false;
  const NodeId home = spec.first_nodes.at(ranks.front());
  return std::ranges::any_of(spec.first_ranks_on(home), [&](Rank other) {
    const std::optional<NodeId> host = whereabouts[other];
    return host && std::ranges::count(ranks, other) == 0 &&
           share_every_disk(nodes[*host].report.disks, nodes[source].report.disks);
  });
}

}  // namespace ferry::protocol::placement
