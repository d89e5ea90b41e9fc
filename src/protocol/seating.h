// Where the ranks began, indexed by node. An agent makes this once, so that starting a rank does
// not scan the whole job.
#pragma once

#include <span>

#include "protocol/job_spec.h"

namespace ferry::protocol {

struct Seat {
  std::span<const Rank> neighbours;   // all that began on the rank's node, by rising number
  std::uint32_t local_rank = 0;       // its index among those
  std::uint32_t index = 0;            // among all ranks, if they are listed node by node
  std::uint32_t host_index = 0;       // of its node, among those that began with ranks
  std::uint32_t most_neighbours = 0;  // on any node
};

class Seating {
 public:
  explicit Seating(const JobSpec& spec);  // which must outlive it

  Seat of(Rank rank) const;

 private:
  struct Node {
    std::vector<Rank> ranks;
    std::uint32_t ranks_before = 0;  // on the nodes with lower numbers
    std::uint32_t hosts_before = 0;
  };

  const JobSpec& spec_;
  std::vector<Node> nodes_;
  std::uint32_t most_neighbours_;
};

}  // namespace ferry::protocol
