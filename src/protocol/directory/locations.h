// The newest location that one agent has heard for each rank.
#pragma once

#include <unordered_map>

#include "protocol/directory/messages.h"
#include "protocol/job_spec.h"

namespace ferry::protocol::directory {

class Locations {
 public:
  explicit Locations(const JobSpec& spec) : spec_(spec) {}

  Location of(Rank rank) const {
    const auto found = moved_.find(rank);
    return found != moved_.end() ? found->second : Location{spec_.first_nodes.at(rank), 0};
  }

  bool in_job(const Sighting& sighting) const {
    return sighting.rank < spec_.rank_count() && sighting.location.node < spec_.node_count();
  }

  // Whether this was news.
  bool learn(const Sighting& sighting) {
    if (!in_job(sighting) || sighting.location.epoch <= of(sighting.rank).epoch) return false;
    moved_[sighting.rank] = sighting.location;
    return true;
  }

 private:
  const JobSpec& spec_;
  std::unordered_map<Rank, Location> moved_;
};

}  // namespace ferry::protocol::directory
