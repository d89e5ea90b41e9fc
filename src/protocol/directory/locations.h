// The newest location that one agent has heard for each rank.
#pragma once

#include <unordered_map>

#include "protocol/directory/messages.h"
#include "protocol/job_spec.h"

namespace ferry::protocol::directory {

class Locations {
 public:
  explicit Locations(const JobSpec& spec) : spec_(spec) {}

  NodeId first_node_of(Rank rank) const { return spec_.first_nodes.at(rank); }

  Location of(Rank rank) const {
    const auto found = moved_.find(rank);
    return found != moved_.end() ? found->second : Location{first_node_of(rank), 0};
  }

  bool in_job(const RankLocation& rank_location) const {
    return rank_location.rank < spec_.rank_count() &&
           rank_location.location.node < spec_.node_count();
  }

  // Records the location, and returns whether it is newer than the known one.
  bool learn(const RankLocation& rank_location) {
    if (!in_job(rank_location) || rank_location.location.epoch <= of(rank_location.rank).epoch)
      return false;
    moved_[rank_location.rank] = rank_location.location;
    return true;
  }

  bool is_vacant(NodeId node) const { return spec_.nodes[node].is_vacant(); }

 private:
  const JobSpec& spec_;
  std::unordered_map<Rank, Location> moved_;  // the ranks with an epoch above 0; epochs only rise
};

}  // namespace ferry::protocol::directory
