#include "protocol/placement/rooms.h"

#include <algorithm>
#include <map>
#include <set>

namespace ferry::protocol::placement {
namespace {

using MovesByRank = std::map<Rank, MoveReport>;

// Where a rank was last seen. The last report of a lost node may name ranks that have left it.
struct Sighting {
  Epoch epoch = 0;
  std::optional<NodeId> host;  // nothing if the rank has exited or is unknown
};
using Whereabouts = std::map<Rank, Sighting>;

// Fills in those ranks that are in the map.
void find_whereabouts(Whereabouts& whereabouts, std::span<const NodeView> nodes) {
  for (NodeId node = 0; node < nodes.size(); ++node) {
    for (const RankSpan& span : nodes[node].report.ranks) {
      for (auto each = whereabouts.lower_bound(span.first);
           each != whereabouts.end() && each->first <= span.last(); ++each) {
        if (span.contains(each->first) && span.epoch >= each->second.epoch)
          each->second = {span.epoch, span.exited ? std::nullopt : std::optional(node)};
      }
    }
  }
}

// By destination. A source reports a move, and the root promises it, before it is booked.
std::map<NodeId, MovesByRank> find_departures(std::span<const NodeView> nodes,
                                              std::span<const MoveReport> promised) {
  std::vector<MoveReport> moves;
  for (const auto& [report, in_touch] : nodes) {
    for (const MoveReport& move : report.moves) {
      if (in_touch && move.source == report.node) moves.push_back(move);
    }
  }
  moves.insert(moves.end(), promised.begin(), promised.end());
  Whereabouts whereabouts;
  for (const MoveReport& move : moves) whereabouts.try_emplace(move.rank);
  find_whereabouts(whereabouts, nodes);
  MovesByRank latest;
  for (const MoveReport& move : moves) {
    if (whereabouts.at(move.rank).host == move.source) latest[move.rank] = move;
  }
  std::map<NodeId, MovesByRank> by_destination;
  for (const auto& [rank, move] : latest) by_destination[move.destination][rank] = move;
  return by_destination;
}

// The report's free slots and memory are those that are left beside its own list of arrivals.
Room describe(const NodeSummary& report, MovesByRank unbooked, NodeId source,
              const std::map<Rank, std::uint64_t>& asking) {
  Room room{report.node, report.free_slots, report.free_memory_bytes};
  room.load = report.running();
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

std::vector<Room> find_rooms(const Request& request, std::span<const NodeView> nodes,
                             std::span<const MoveReport> promised) {
  std::map<Rank, std::uint64_t> asking;
  for (const LeavingGroup& group : request.groups) {
    for (const LeavingRank& each : group.ranks) asking[each.rank] = each.memory_bytes;
  }
  const std::set<NodeId> only(request.only.begin(), request.only.end());
  const std::set<NodeId> draining(request.assumed.draining.begin(), request.assumed.draining.end());
  std::map<NodeId, MovesByRank> departures = find_departures(nodes, promised);
  std::vector<Room> rooms;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (node == request.source || !is_open(nodes[node]) || draining.contains(node)) continue;
    if (!only.empty() && !only.contains(node)) continue;
    const NodeSummary& report = nodes[node].report;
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

// Only the nodes on the source's machine are searched. A rank there without a store has never left
// its first node's disks, however the nodes' mounts differ now.
bool is_scattered(const JobSpec& spec, std::span<const Rank> ranks, NodeId source,
                  std::span<const NodeView> nodes) {
  const auto is_in_store = [&](Rank rank, NodeId host) {
    return std::ranges::any_of(nodes[host].report.ranks, [&](const RankSpan& span) {
      return span.has_store && span.contains(rank);
    });
  };
  if (is_in_store(ranks.front(), source)) return false;
  const NodeId home = spec.first_nodes.at(ranks.front());
  const DiskIdentity& disks = nodes[source].report.disks;
  const auto is_near = [&](const NodeView& node) {
    return share_machine(node.report.disks, disks);
  };
  Whereabouts others;
  for (const NodeView& node : nodes | std::views::filter(is_near)) {
    for (const RankSpan& span : node.report.ranks) {
      for (const Rank rank : span.ranks()) {
        if (rank < spec.rank_count() && spec.first_nodes[rank] == home) others.try_emplace(rank);
      }
    }
  }
  for (const Rank rank : ranks) others.erase(rank);
  find_whereabouts(others, nodes);
  return std::ranges::any_of(others, [&](const auto& other) {
    const auto& [rank, seen] = other;
    if (!seen.host || !is_near(nodes[*seen.host])) return false;
    return share_every_disk(nodes[*seen.host].report.disks, disks) ||
           !is_in_store(rank, *seen.host);
  });
}

}  // namespace ferry::protocol::placement
