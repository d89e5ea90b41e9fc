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

  // How much more the ranks may have used than spare_bytes() allows for.
  std::uint64_t doubt_bytes() const;

  // The ranks have run together in this much: what they use and what is left, or less if their
  // control group's peak proves that.
  std::uint64_t room_of_ranks() const;

  Peaks peaks;
  std::function<std::uint64_t()> available_bytes;
  std::shared_ptr<const MemoryClaim> claim;
  bool is_polled = false;

 private:
  std::uint64_t used_bytes() const;
  std::uint64_t past_use_bound() const;
  std::uint64_t growth_bytes(std::uint64_t RankPeak::Reading::* amount) const;
};

}  // namespace ferry::agent
