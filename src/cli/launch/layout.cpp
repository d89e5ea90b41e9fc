#include "cli/launch/layout.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace ferry::cli {
namespace {

using Counts = std::vector<std::uint32_t>;  // one for each node

std::uint64_t sum(const Counts& counts) {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

Counts usual_ranks(std::span<const Host> hosts, const LayoutOptions& wishes) {
  Counts counts;
  for (const Host& host : hosts) counts.push_back(wishes.ranks_per_node.value_or(host.share()));
  return counts;
}

Result<Counts> find_room(std::span<const Host> hosts, const LayoutOptions& wishes,
                         std::uint32_t ranks) {
  Counts room;
  for (const Host& host : hosts) {
    const std::uint32_t slots = wishes.oversubscribe ? ranks : host.slots.value_or(ranks);
    room.push_back(std::min(slots, wishes.ranks_per_node.value_or(slots)));
  }
  if (sum(room) >= ranks) return room;
  return fail("too few slots: {} ranks need {}, and the nodes that are not spares have {}; {}",
              ranks, ranks, sum(room),
              wishes.ranks_per_node ? "add nodes or slots, or raise the ranks for each node"
                                    : "add nodes or slots, or pass --oversubscribe");
}

// Each node first gets what `first` says. The rest are dealt out as cards, to all that have room.
Counts share_out(const Counts& first, const Counts& room, std::uint32_t ranks) {
  Counts shares;
  for (std::size_t node = 0; node < room.size(); ++node) {
    ranks -= shares.emplace_back(std::min({first[node], room[node], ranks}));
  }
  for (std::size_t node = 0; ranks > 0; node = (node + 1) % room.size()) {
    if (shares[node] == room[node]) continue;
    ++shares[node];
    --ranks;
  }
  return shares;
}

// srun gives every node one rank before it fills the first plane.
Counts share_in_planes(const Counts& room, std::uint32_t plane, std::uint32_t ranks) {
  Counts shares(room.size());
  for (std::uint32_t level = 1; ranks > 0; level = (level / plane + 1) * plane) {
    for (std::size_t node = 0; node < room.size(); ++node) {
      const std::uint32_t more = std::min(std::min(level, room[node]) - shares[node], ranks);
      shares[node] += more;
      ranks -= more;
    }
  }
  return shares;
}

std::vector<NodeId> number_ranks(Counts shares, std::uint32_t in_a_row) {
  std::vector<NodeId> nodes;
  const std::uint64_t ranks = sum(shares);
  for (NodeId node = 0; nodes.size() < ranks; node = (node + 1) % shares.size()) {
    const std::uint32_t count = std::min(shares[node], in_a_row);
    nodes.insert(nodes.end(), count, node);
    shares[node] -= count;
  }
  return nodes;
}

// A host that the list names again gets another turn at that place.
std::vector<NodeId> lay_out_in_rounds(std::span<const Host> hosts, const LayoutOptions& wishes,
                                      std::uint32_t ranks) {
  std::multimap<std::size_t, std::pair<NodeId, std::uint32_t>> turns;
  for (NodeId node = 0; node < hosts.size(); ++node) {
    const Host& host = hosts[node];
    if (wishes.ranks_per_node || host.namings.empty()) {
      turns.emplace(0, std::pair(node, std::max(wishes.ranks_per_node.value_or(host.share()), 1U)));
      continue;
    }
    for (const auto [place, slots] : host.namings) turns.emplace(place, std::pair(node, slots));
  }
  std::vector<NodeId> nodes;
  while (nodes.size() < ranks) {
    for (const auto& [place, turn] : turns) {
      nodes.insert(nodes.end(), std::min<std::size_t>(turn.second, ranks - nodes.size()),
                   turn.first);
    }
  }
  return nodes;
}

}  // namespace

Result<std::vector<NodeId>> lay_out(std::span<const Host> hosts, const LayoutOptions& wishes) {
  if (hosts.empty()) return fail("no node is left for a program; add nodes, or have fewer spares");
  Counts usual = usual_ranks(hosts, wishes);
  const std::uint64_t ranks = wishes.ranks ? *wishes.ranks : sum(usual);
  if (ranks == 0 || ranks > ranks_max) {
    return fail("a job has from 1 to {} ranks, not {}", ranks_max, ranks);
  }
  const Distribution distribution = wishes.distribution.value_or(
      wishes.ranks_per_node ? Distribution::by_slot : Distribution::even);
  if (distribution == Distribution::in_rounds) return lay_out_in_rounds(hosts, wishes, ranks);
  if (distribution == Distribution::even) usual.assign(hosts.size(), 0);
  const Counts room = FERRY_TRY(find_room(hosts, wishes, ranks));
  if (const auto plane = wishes.ranks_per_round)
    return number_ranks(share_in_planes(room, *plane, ranks), *plane);
  return number_ranks(share_out(usual, room, ranks), wishes.cyclic ? 1 : ranks_max);
}

}  // namespace ferry::cli
