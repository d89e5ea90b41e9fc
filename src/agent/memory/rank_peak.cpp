#include "agent/memory/rank_peak.h"

#include <csignal>
#include <ranges>

#include "agent/memory/memory.h"
#include "image/memory/ranges.h"
#include "image/proc.h"
#include "image/trace/stub.h"

namespace ferry::agent {
namespace {

struct EndedChildren {
  std::uint64_t faults = 0;
  std::uint64_t keepers_faults = 0;  // of those: for orphans, and for ferry's own small helpers
  bool may_be_uncounted = false;     // the kernel keeps nothing for a parent that ignores SIGCHLD
};

// Children come first, so one that its parent waits for meanwhile counts twice and is not missed.
EndedChildren ended_children_of(const std::vector<int>& pids, int keeper_pid) {
  enum : std::uint8_t { minflt = 10, cminflt, majflt, cmajflt, vsize = 23, sigignore = 33 };
  EndedChildren ended;
  for (const int pid : pids | std::views::reverse) {
    const auto stat = image::read_stat(pid);
    if (!stat || stat->size() <= sigignore) continue;
    ended.faults += (*stat)[cminflt] + (*stat)[cmajflt];
    if (pid == keeper_pid) ended.keepers_faults = (*stat)[cminflt] + (*stat)[cmajflt];
    if ((*stat)[vsize] == 0) ended.faults += (*stat)[minflt] + (*stat)[majflt];  // a zombie
    ended.may_be_uncounted |= ((*stat)[sigignore] >> (SIGCHLD - 1) & 1) != 0;
  }
  return ended;
}

}  // namespace

RankPeak::Reading RankPeak::read() {
  const std::scoped_lock reading_lock(reading_mutex_);
  const std::vector<int> pids = image::with_descendants(keeper_pid_);
  Reading reading = measure(pids);
  const protocol::move::Peak here = with_ended_children(reading.peak.bytes, pids);
  reading.peak = {std::max(here.bytes, earlier_.bytes),
                  std::max(here.possible_bytes, earlier_.possible_bytes)};
  reading.growth_bytes = less(reading.peak.bytes, reading.bytes);
  reading.possible_bytes = less(reading.peak.possible_bytes, reading.bytes);
  const std::scoped_lock lock(last_mutex_);
  return last_ = reading;
}

RankPeak::Reading RankPeak::last_reading() const {
  const std::scoped_lock lock(last_mutex_);
  return last_;
}

// The kernel counts a page of a group's memory for every rank that has touched it, and its mark
// keeps that page after the window is freed.
RankPeak::Reading RankPeak::measure(const std::vector<int>& pids) const {
  const bool counts_resident = counts_ == Counts::resident_pages;
  const auto holdings = group_memory_.lock();
  const auto group = holdings ? holdings->size() : image::GroupMemoryHoldings::Size();
  Reading use{.shared_bytes = counts_resident ? 0 : group.share_bytes,
              .carried_bytes = group.share_bytes};
  std::uint64_t own_shared_bytes = 0;  // which the rank's processes mostly have in common
  for (const int pid : pids) {
    const ProcessSize size = size_of_process(pid);
    const std::uint64_t counted = counts_resident ? size.resident_bytes : size.private_bytes;
    use.bytes += counted;
    const std::uint64_t of_group = std::min(size.shared_bytes, group.used_bytes);
    const std::uint64_t freed = counts_resident ? 0 : less(group.most_mapped_bytes, of_group);
    use.shared_bytes += counts_resident ? 0 : size.shared_bytes - of_group;
    use.carried_bytes += less(counted, counts_resident ? of_group : 0) + size.swapped_bytes;
    if (!counts_resident)
      own_shared_bytes = std::max(own_shared_bytes, size.shared_bytes - of_group);
    use.peak.bytes += counted + less(size.mark_bytes, size.resident_bytes + freed);
  }
  use.carried_bytes += own_shared_bytes;
  return use;
}

// A process's mark ends with it, but its page faults pass to its parent. Each page that a child had
// took a fault, and each huge one is among those that the machine has freed since.
protocol::move::Peak RankPeak::with_ended_children(std::uint64_t marks_bytes,
                                                   const std::vector<int>& pids) const {
  const EndedChildren ended = ended_children_of(pids, keeper_pid_);
  if (ended.faults == 0 && !ended.may_be_uncounted) return {marks_bytes, marks_bytes};
  const std::uint64_t huge_pages = std::min<std::uint64_t>(
      ended.faults - ended.keepers_faults,
      std::max<std::int64_t>(0, huge_pages_freed() - huge_pages_freed_before_));
  const std::uint64_t most_bytes =
      std::max(marks_bytes, past_use_bound_bytes(counts_ == Counts::resident_pages));
  const std::uint64_t bytes = marks_bytes + ended.faults * image::page_bytes;
  const std::uint64_t possible_bytes =
      ended.may_be_uncounted ? most_bytes : bytes + huge_pages * image::huge_page_bytes;
  return {std::min(bytes, most_bytes), std::min(possible_bytes, most_bytes)};
}

}  // namespace ferry::agent
