// How much memory a node can spare for moves. Ranks that use less than they once did may do so
// again at any moment, so their peaks count and not their present sizes.
#pragma once

#include <map>

#include "agent/hosting/ranks.h"
#include "agent/memory/memory_meter.h"
#include "agent/memory/passing_files.h"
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

  // Tells other jobs how much is promised to arriving ranks. They learn of a fall only at adopt()
  // or a little later, so an arrival is never left out.
  void claim_for_arrivals(std::uint64_t present_bytes, std::uint64_t growth_bytes);

  MemoryMeter meter() { return {live_peaks(), gauge(), claim_, is_polled()}; }
  // Calls `work` with a meter on a worker, and then `done` with the Result. Calls end in order.
  void measure(auto work, auto done) {
    worker_.run(
        [work, own = meter(), limit = polled_limit_] {
          return Result<decltype(work(own))>(work(beside_other_steps(own, limit)));
        },
        std::move(done));
  }

  // Notes the room that the ranks have here, before any move of the order takes some of it.
  void begin_order();
  // Whether this node draws on the same memory as that source, and whether it is no smaller.
  bool shares_memory_with(const protocol::move::SourceRoom& source) const;
  bool is_as_large_as(const protocol::move::SourceRoom& source) const;
  // Gives the kernel what the agent has freed. Each thread's arena would keep about 1 MiB of it.
  void trim_heap();
  // For a leaving rank of this present size. Its peak is that on any node, up to its last reading.
  protocol::move::MemoryNeeds needs_of(Rank rank, std::uint64_t bytes);

  // Null if the rank does not run here. A new one begins with the peak from earlier nodes.
  std::shared_ptr<RankPeak> peak_of(Rank rank, protocol::move::Peak earlier = {});

  void adopt(Rank rank, protocol::move::Peak earlier);
  void forget(Rank rank);

  // For estimates. No booking depends on it.
  using Sample = std::map<Rank, RankPeak::Reading>;
  const Sample& last_sample() const { return sample_; }
  protocol::drain::RankContents contents_of(Rank rank) const {
    return sample_.contains(rank) ? sample_.at(rank).contents : protocol::drain::RankContents();
  }

 private:
  using Peaks = MemoryMeter::Peaks;

  static MemoryMeter beside_other_steps(MemoryMeter meter, std::optional<std::uint64_t> limit);
  Peaks live_peaks();
  void schedule_sample(Duration last_cpu_time);
  void sample();
  void look_at_passing_files();
  void publish_claim();
  void lower_claim_soon();

  Ranks& ranks_;
  std::optional<std::uint64_t> polled_limit_;
  std::int64_t huge_pages_freed_at_start_;
  Peaks peaks_;
  Sample sample_;
  std::shared_ptr<PassingFiles> passing_files_ = std::make_shared<PassingFiles>();  // the worker's
  protocol::move::SourceRoom room_;  // at the latest order
  std::shared_ptr<MemoryClaim> claim_;
  std::uint64_t arriving_bytes_ = 0;  // at their peaks
  std::uint64_t arriving_present_bytes_ = 0;
  bool has_had_arrivals_ = false;  // since the last look at passing files
  net::Timer next_claim_;
  net::Timer next_sample_;
  net::Worker worker_;
};

}  // namespace ferry::agent
