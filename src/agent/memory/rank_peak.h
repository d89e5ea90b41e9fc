// The most memory that one rank's processes have used together. Any thread may call it, and each
// call that is not const reads the processes' sizes in /proc.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "agent/memory/ended_programs.h"
#include "image/group_memory/group_memory.h"

namespace ferry::agent {

class RankPeak {
 public:
  // The kernel can drop the pages of files, but Slurm counts them.
  enum class Counts : bool { private_pages, resident_pages };

  struct Reading {
    std::uint64_t bytes = 0;
    std::uint64_t shared_bytes = 0;   // in shared memory, unless `bytes` includes that
    std::uint64_t growth_bytes = 0;   // how far the rank is below its peak
    std::uint64_t carried_bytes = 0;  // by a drain: `bytes`, with its share of its group's memory
  };

  RankPeak(int keeper_pid, int pid, Counts counts,
           std::weak_ptr<const image::GroupMemoryHoldings> group_memory = {},
           std::uint64_t earlier_bytes = 0)
      : keeper_pid_(keeper_pid),
        pid_(pid),
        counts_(counts),
        group_memory_(std::move(group_memory)),
        bytes_(earlier_bytes) {}

  std::uint64_t bytes() const { return bytes_; }
  std::uint64_t shared_bytes() const { return shared_bytes_; }  // at the last reading

  Reading read();
  // For a periodic reading, which finds the peaks of children that end and those behind a false
  // mark.
  Reading sample();

  // A move's snapshot, log and buffers raise the kernel's mark of a peak, but are not the rank's.
  void begin_replay();
  void end_replay();
  void arrive(std::uint64_t peak_bytes);

 private:
  struct Use {
    std::uint64_t bytes = 0;
    std::uint64_t shared_bytes = 0;
    std::uint64_t carried_bytes = 0;
    std::uint64_t mark_bytes = 0;      // the most so far, by the kernel
    std::uint64_t raw_mark_bytes = 0;  // with the pages of files; it changes only at a new peak
  };

  Use measure(const std::vector<int>& pids) const;
  Use measure_all() const;
  Reading update(const Use& use);
  void add_ended_programs(const std::vector<int>& sampled_pids);
  void discount_mark(std::uint64_t peak_bytes);

  const int keeper_pid_;
  const int pid_;
  const Counts counts_;
  const std::weak_ptr<const image::GroupMemoryHoldings> group_memory_;
  std::atomic<std::uint64_t> bytes_ = 0;
  std::atomic<std::uint64_t> shared_bytes_ = 0;
  std::mutex mutex_;  // guards what follows, and changes to bytes_
  bool is_replaying_ = false;
  std::uint64_t false_mark_bytes_ = 0;  // a raw mark up to this is ferry's own
  std::vector<int> sampled_pids_;       // the processes at the last sample
  EndedPrograms ended_;
};

}  // namespace ferry::agent
