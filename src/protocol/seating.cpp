#include "protocol/seating.h"

#include <algorithm>

namespace ferry::protocol {

Seating::Seating(const JobSpec& spec)
    : spec_(spec), nodes_(spec.node_count()), most_neighbours_(spec.most_ranks_at_launch()) {
  for (Rank rank = 0; rank < spec.rank_count(); ++rank)
    nodes_.at(spec.first_nodes[rank]).ranks.push_back(rank);
  for (NodeId node = 1; node < nodes_.size(); ++node) {
    const Node& before = nodes_[node - 1];
    nodes_[node].ranks_before = before.ranks_before + before.ranks.size();
    nodes_[node].hosts_before = before.hosts_before + (before.ranks.empty() ? 0 : 1);
  }
}

Seat Seating::of(Rank rank) const {
  const Node& node = nodes_[spec_.first_nodes.at(rank)];
  const std::uint32_t local_rank = std::ranges::lower_bound(node.ranks, rank) - node.ranks.begin();
  return {node.ranks, local_rank, node.ranks_before + local_rank, node.hosts_before,
          most_neighbours_};
}

}  // namespace ferry::protocol
