// A bound on the memory that one rank's processes have used together. It comes from counters that
// the kernel keeps, so it does not depend on when it is read. Any thread may call it.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>

#include "image/group_memory/group_memory.h"
#include "protocol/move/memory_needs.h"

namespace ferry::agent {

class RankPeak {
 public:
  // The kernel can drop the pages of files, but Slurm counts them.
  enum class Counts : bool { private_pages, resident_pages };

  struct Reading {
    std::uint64_t bytes = 0;
    std::uint64_t shared_bytes = 0;    // in shared memory, unless `bytes` includes that
    std::uint64_t growth_bytes = 0;    // how far the rank is below its peak
    std::uint64_t possible_bytes = 0;  // the same, with what its ended children may have added
    std::uint64_t carried_bytes = 0;   // by a drain: `bytes`, with its share of its group's memory
    protocol::move::Peak peak;
  };

  RankPeak(int keeper_pid, Counts counts,
           std::weak_ptr<const image::GroupMemoryHoldings> group_memory,
           protocol::move::Peak earlier, std::int64_t huge_pages_freed_before)
      : keeper_pid_(keeper_pid),
        counts_(counts),
        group_memory_(std::move(group_memory)),
        earlier_(earlier),
        huge_pages_freed_before_(huge_pages_freed_before),
        last_{.peak = earlier} {}

  Reading read();  // from /proc
  Reading last_reading() const;
  const protocol::move::Peak& earlier() const { return earlier_; }  // on other nodes

 private:
  Reading measure(const std::vector<int>& pids) const;
  protocol::move::Peak with_ended_children(std::uint64_t marks_bytes,
                                           const std::vector<int>& pids) const;

  const int keeper_pid_;
  const Counts counts_;
  const std::weak_ptr<const image::GroupMemoryHoldings> group_memory_;
  const protocol::move::Peak earlier_;
  const std::int64_t huge_pages_freed_before_;
  std::mutex reading_mutex_;  // so that an older reading never replaces a newer one
  mutable std::mutex last_mutex_;
  Reading last_;
};

}  // namespace ferry::agent
