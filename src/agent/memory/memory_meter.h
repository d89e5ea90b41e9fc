// Measures a node's memory beside the ranks that it had when this was made. Each call reads /proc
// for every rank or for every socket of the host, so it belongs on a worker.
#pragma once

#include <functional>
#include <map>

#include "agent/memory/memory_claim.h"
#include "agent/memory/rank_peak.h"

namespace ferry::agent {

struct MemoryMeter {
  using Peaks = std::map<Rank, std::shared_ptr<RankPeak>>;

  // What would be left with the ranks of other jobs at their peaks, or with their arrivals
  // complete.
  std::uint64_t available_beside(MemoryClaim::Until until) const;

  // What would be left with every rank at its peak.
  std::uint64_t spare_bytes() const;
  // The same for ranks that leave. If their peaks do not fit here anyway, staying is no safer than
  // moving, so all that is available counts.
  std::uint64_t spare_bytes_for_leaving() const;

  // What the ranks use, and what is left.
  std::uint64_t room_of_ranks() const;

  std::uint64_t read_all(std::uint64_t RankPeak::Reading::* amount) const;  // the ranks' sum

  Peaks peaks;
  std::function<std::uint64_t()> available_bytes;
  std::shared_ptr<const MemoryClaim> claim;
};

}  // namespace ferry::agent
