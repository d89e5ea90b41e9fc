// How much memory a node can spare for moves. Ranks that use less than they once did may do so
// again at any moment, so their peaks count and not their present sizes.
#pragma once

#include <map>
#include <vector>

#include "agent/hosting/ranks.h"
#include "agent/memory/memory_claim.h"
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
  // or the next sample, so an arrival is never left out.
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

  // A replay's snapshot and log raise the kernel's mark of a rank's peak, but are not the rank's.
  void begin_replay(Rank rank);
  void end_replay(Rank rank);
  void adopt(Rank rank, std::uint64_t peak_bytes);
  void forget(Rank rank) { peaks_.erase(rank); }

 private:
  struct Use {
    std::uint64_t bytes = 0;
    std::uint64_t shared_bytes = 0;    // in shared memory, unless `bytes` includes that
    std::uint64_t mark_bytes = 0;      // the most so far, by the kernel
    std::uint64_t raw_mark_bytes = 0;  // with the pages of files; it changes only at a new peak
  };
  struct Peak {
    std::uint64_t bytes = 0;
    bool is_replaying = false;
    std::uint64_t false_mark_bytes = 0;  // a raw mark up to this is ferry's own
    std::vector<int> sampled_pids;       // its processes at the last sample
  };

  std::uint64_t available_beside(MemoryClaim::Until until) const;
  std::vector<int> pids_of(Rank rank) const;
  Use measure(Rank rank) const { return measure(pids_of(rank)); }
  Use measure(const std::vector<int>& pids) const;
  std::uint64_t update_peak(Rank rank, const Use& use);  // returns how far the rank is below it
  void sample();
  void publish_claim();
  void add_ended_programs(Rank rank, const std::vector<int>& sampled_pids);
  std::uint64_t growth_bytes();

  Ranks& ranks_;
  std::optional<std::uint64_t> polled_limit_;
  std::map<Rank, Peak> peaks_;
  protocol::move::SourceRoom room_;  // at the latest order
  MemoryClaim claim_;
  std::uint64_t arriving_bytes_ = 0;  // at their peaks
  std::uint64_t arriving_present_bytes_ = 0;
  std::uint64_t sampled_growth_bytes_ = 0;
  net::Timer sampler_;  // finds the peaks of children that end, and those that a false mark hides
};

}  // namespace ferry::agent
