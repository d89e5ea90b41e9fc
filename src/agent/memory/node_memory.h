// How much memory a node can spare for moves. Ranks that use less than they once did may do so
// again at any moment, so their peaks count and not their present sizes.
#pragma once

#include <map>

#include "agent/hosting/ranks.h"
#include "agent/memory/memory_claim.h"
#include "agent/memory/rank_peak.h"
#include "net/worker.h"
#include "protocol/move/memory_needs.h"

namespace ferry::agent {

// NodeMemory::gauge(), for those who have no ranks.
std::function<std::uint64_t()> memory_gauge(const Context& context);

class NodeMemory {
 public:
  NodeMemory(const Context& context, Ranks& ranks);

  // What is left now under the machine's, the control groups' and Slurm's limits.
  std::uint64_t available_bytes() const { return gauge()(); }
  std::function<std::uint64_t()> gauge() const;  // the same, for any thread

  // Slurm counts a page once for each process that has it.
  bool is_polled() const { return polled_limit_.has_value(); }

  // What would be left with the ranks of other jobs at their peaks.
  std::uint64_t available_beside_other_jobs() const;
  // The same with those ranks as they are now, and with their arrivals complete.
  std::uint64_t available_beside_other_arrivals() const;
  // Tells those jobs how much is promised to arriving ranks. They learn of a fall only at adopt()
  // or a little later, so an arrival is never left out.
  void claim_for_arrivals(std::uint64_t present_bytes, std::uint64_t growth_bytes);

  // What would be left with every rank at its peak.
  std::uint64_t spare_bytes();
  // The same for ranks that leave. If their peaks do not fit here anyway, staying is no safer than
  // moving, so all that is available counts.
  std::uint64_t spare_bytes_for_leaving();

  // Notes the room that the ranks have here, before any move of the order takes some of it.
  void begin_order();
  // For a leaving rank of this present size. Its peak is that on any node so far.
  protocol::move::MemoryNeeds needs_of(Rank rank, std::uint64_t bytes);

  // See RankPeak.
  void begin_replay(Rank rank);
  void end_replay(Rank rank);
  void adopt(Rank rank, std::uint64_t peak_bytes);
  void forget(Rank rank);

  using Sample = std::map<Rank, RankPeak::Reading>;
  const Sample& last_sample() const { return sample_; }

 private:
  using Peaks = std::map<Rank, std::shared_ptr<RankPeak>>;

  std::uint64_t available_beside(MemoryClaim::Until until) const;
  std::shared_ptr<RankPeak> peak_of(Rank rank);  // null if the rank does not run here
  Peaks live_peaks();
  std::uint64_t read_all(std::uint64_t RankPeak::Reading::* amount);  // the sum over the ranks
  void schedule_sample(Duration last_cpu_time);
  void sample();
  void publish_claim();
  void lower_claim_soon();

  Ranks& ranks_;
  std::optional<std::uint64_t> polled_limit_;
  Peaks peaks_;
  Sample sample_;
  protocol::move::SourceRoom room_;  // at the latest order
  MemoryClaim claim_;
  std::uint64_t arriving_bytes_ = 0;  // at their peaks
  std::uint64_t arriving_present_bytes_ = 0;
  net::Timer next_claim_;
  net::Timer next_sample_;
  net::Worker worker_;
};

}  // namespace ferry::agent
