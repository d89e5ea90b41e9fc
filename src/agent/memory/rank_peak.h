// A bound on the memory that one rank's processes have used together. It comes from counters that
// the kernel keeps, so it holds whenever it is read. Frequent readings and the notes of ended
// programs only tighten it. Any thread may call it.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

#include "agent/memory/ended_programs.h"
#include "agent/memory/memory.h"
#include "image/gpu/use.h"
#include "image/group_memory/group_memory.h"
#include "protocol/drain/deadline.h"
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
    protocol::drain::RankContents contents;  // only in NodeMemory's sample
  };

  RankPeak(int keeper_pid, Counts counts,
           std::weak_ptr<const image::GroupMemoryHoldings> group_memory,
           std::shared_ptr<image::gpu::Use> gpus, protocol::move::Peak earlier,
           std::int64_t huge_pages_freed_before)
      : keeper_pid_(keeper_pid),
        counts_(counts),
        group_memory_(std::move(group_memory)),
        gpus_(std::move(gpus)),
        earlier_(earlier),
        latest_{{{.huge_pages_freed = huge_pages_freed_before},
                 {.huge_pages_freed = huge_pages_freed_before}}},
        last_{.peak = earlier} {}

  // From /proc. Ended children's huge pages count only up to those children's own marks, which
  // only a stopped rank shows; see Checkpointer::children_marks_bytes().
  Reading read(std::uint64_t children_marks_bytes = 0);
  protocol::drain::RankContents count_contents();  // of the processes that read() has last found
  Reading last_reading() const;
  const protocol::move::Peak& earlier() const { return earlier_; }  // on other nodes

  // A replay's log lies in the rank's process, so it raises the kernel's mark for good.
  void begin_replay(std::uint64_t log_bytes) { is_replaying_ = true, log_bytes_ = log_bytes; }
  void end_replay() { is_replaying_ = false; }

  void set_passing_files(std::uint64_t bytes) { passing_files_bytes_ = bytes; }

 private:
  struct Counters {
    struct Process {
      std::uint64_t faults = 0;
      bool is_new_fork = false;  // it shows its parent's pages as its own
      ProcessSize size;
      std::uint64_t mark_bytes = 0;
    };
    std::map<int, Process> living;
    std::vector<EndedProgram> noted;  // since the reading before
    bool is_torn = false;  // a process with many faults ended meanwhile, and may count twice
    std::uint64_t ended_faults = 0;
    std::uint64_t keepers_faults = 0;  // of those: for orphans, and for ferry's own small helpers
    bool may_be_uncounted = false;     // the kernel keeps nothing for a parent that ignores SIGCHLD
    std::int64_t huge_pages_freed = 0;
  };

  Counters read_counters() const;
  Counters read_counters_once() const;
  Reading measure(Counters& counters) const;
  std::uint64_t marks_without_logs(const Reading& reading);
  static protocol::move::Peak use_of_ended(const Counters& before, const Counters& between,
                                           const Counters& now);

  const int keeper_pid_;
  const Counts counts_;
  const std::weak_ptr<const image::GroupMemoryHoldings> group_memory_;
  const std::shared_ptr<image::gpu::Use> gpus_;
  const protocol::move::Peak earlier_;
  std::atomic<bool> is_replaying_ = false;
  std::atomic<std::uint64_t> passing_files_bytes_ = 0;  // see passing_files.h
  std::atomic<std::uint64_t> log_bytes_ = 0;            // until the first reading after the replay
  std::mutex reading_mutex_;        // for the next six, and so that no reading replaces a newer one
  std::array<Counters, 2> latest_;  // the older comes first
  protocol::move::Peak here_;
  std::uint64_t marks_bytes_ = 0;
  std::uint64_t highest_marks_bytes_ = 0;
  std::uint64_t children_marks_bytes_ = 0;
  std::uint64_t raised_marks_bytes_ = 0;  // marks up to this size may be due to a log
  mutable std::mutex last_mutex_;
  Reading last_;
};

}  // namespace ferry::agent
