#include "agent/memory/rank_peak.h"

#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <ranges>
#include <utility>

#include "agent/memory/memory.h"
#include "base/kernel_time.h"
#include "image/memory/ranges.h"
#include "image/proc.h"
#include "image/trace/stub.h"

namespace ferry::agent {
namespace {

std::uint64_t bytes_of_a_fault() {
  static const std::uint64_t bytes = read_fault_bytes();
  return bytes;
}

}  // namespace

// Whatever ran since an earlier reading either lives and has a mark, or has ended since. A child
// may end in the middle of a reading, so each stretch begins at the reading before the last.
RankPeak::Reading RankPeak::read(std::uint64_t children_marks_bytes) {
  const std::scoped_lock reading_lock(reading_mutex_);
  Counters counters = read_counters();
  Reading reading = measure(counters);
  const std::uint64_t marks_bytes = marks_without_logs(reading);
  const protocol::move::Peak ended = use_of_ended(latest_.front(), latest_.back(), counters);
  // A mark already has the shared memory that was mapped.
  const std::uint64_t known_bytes =
      passing_files_bytes_ == 0 ? marks_bytes
                                : std::max(marks_bytes, reading.bytes + passing_files_bytes_);
  here_ = {std::max(here_.bytes, known_bytes + ended.bytes),
           std::max(here_.possible_bytes, known_bytes + ended.possible_bytes)};
  const std::uint64_t most_bytes =
      std::max(marks_bytes, past_use_bound_bytes(counts_ == Counts::resident_pages));
  children_marks_bytes_ = std::max(children_marks_bytes_, children_marks_bytes);
  highest_marks_bytes_ = std::max(highest_marks_bytes_, marks_bytes);
  const std::uint64_t with_huge_pages =
      std::clamp(highest_marks_bytes_ + children_marks_bytes_, here_.bytes, here_.possible_bytes);
  const std::uint64_t possible_bytes =
      counters.may_be_uncounted ? most_bytes : std::min(with_huge_pages, most_bytes);
  reading.peak = {std::max(std::min(here_.bytes, most_bytes), earlier_.bytes),
                  std::max(possible_bytes, earlier_.possible_bytes)};
  reading.growth_bytes = less(reading.peak.bytes, reading.bytes);
  reading.possible_bytes = less(reading.peak.possible_bytes, reading.bytes);
  latest_ = {std::move(latest_.back()), std::move(counters)};
  const std::scoped_lock lock(last_mutex_);
  return last_ = reading;
}

std::uint64_t RankPeak::marks_without_logs(const Reading& reading) {
  constexpr std::uint64_t noise_bytes = 16 * mebibyte;  // as a wrapper's children come and go
  const std::uint64_t bytes = reading.peak.bytes;
  if (const std::uint64_t log = (is_replaying_ ? log_bytes_.load() : log_bytes_.exchange(0)) +
                                gpus_->take_host_copy_bytes()) {
    raised_marks_bytes_ = bytes + noise_bytes;
    return marks_bytes_ = std::max(marks_bytes_, less(bytes, log));
  }
  if (bytes > raised_marks_bytes_) return marks_bytes_ = bytes;
  return marks_bytes_ = std::min(bytes, std::max(marks_bytes_, reading.bytes));
}

// The largest sum is kept, so a single torn reading would book all the faults of a long helper.
RankPeak::Counters RankPeak::read_counters() const {
  constexpr int attempts_max = 8;
  Counters counters = read_counters_once();
  for (int attempt = 1; counters.is_torn && attempt < attempts_max; ++attempt)
    counters = read_counters_once();
  std::set<std::uint64_t> own_pids;
  for (const auto& [pid, process] : counters.living) own_pids.insert(process.size.own_pid);
  counters.noted = take_ended_programs(keeper_pid_, own_pids);
  return counters;
}

// Children come first, so one that its parent waits for meanwhile counts twice and is not missed.
RankPeak::Counters RankPeak::read_counters_once() const {
  const std::uint64_t many_faults = 16 * mebibyte / bytes_of_a_fault();
  enum : std::uint8_t { flags = 9, minflt, cminflt, majflt, cmajflt, starttime = 22, vsize };
  constexpr std::size_t sigignore = 33;
  constexpr std::uint64_t forked_without_exec = 0x40;
  // Not a timeout: the age up to which a fork may still be on its way to an exec.
  constexpr Duration new_fork_age = 1s;
  const double new_since_ticks = to_seconds(read_clock(CLOCK_BOOTTIME) - new_fork_age) *
                                 static_cast<double>(sysconf(_SC_CLK_TCK));
  Counters counters;
  std::vector<int> busy_pids;
  const std::vector<int> pids = image::with_descendants(keeper_pid_);
  for (const int pid : pids | std::views::reverse) {
    const auto stat = image::read_stat(pid);
    if (!stat || stat->size() <= sigignore) continue;
    const std::uint64_t own = (*stat)[minflt] + (*stat)[majflt];
    const std::uint64_t of_children = (*stat)[cminflt] + (*stat)[cmajflt];
    if (own + of_children > many_faults) busy_pids.push_back(pid);
    const ProcessSize size = size_of_process(pid);
    const bool is_zombie = (*stat)[vsize] == 0 || size.mark_bytes == 0;
    counters.ended_faults += of_children + (is_zombie ? own : 0);
    if (pid == keeper_pid_) counters.keepers_faults = of_children;
    counters.may_be_uncounted |= ((*stat)[sigignore] >> (SIGCHLD - 1) & 1) != 0;
    const bool is_fork = ((*stat)[flags] & forked_without_exec) != 0;
    const bool is_new = static_cast<double>((*stat)[starttime]) > new_since_ticks;
    if (!is_zombie) counters.living[pid] = {own, is_fork && is_new, size};
  }
  counters.is_torn =
      !std::ranges::all_of(busy_pids, [](int pid) { return image::read_stat(pid).has_value(); });
  counters.huge_pages_freed = huge_pages_freed();
  return counters;
}

protocol::drain::RankContents RankPeak::count_contents() {
  const auto count = [](int pid, const char* list) {
    std::error_code has_ended;
    const std::filesystem::directory_iterator first(image::proc_path(pid, list), has_ended);
    std::uint32_t entries = 0;
    for (auto entry = first; entry != end(first); entry.increment(has_ended)) ++entries;
    return entries;
  };
  const std::scoped_lock lock(reading_mutex_);
  protocol::drain::RankContents contents;
  for (const int pid : latest_.back().living | std::views::keys) {
    if (pid == keeper_pid_) continue;
    ++contents.processes;
    contents.threads += count(pid, "task");
    contents.descriptors += count(pid, "fd");
  }
  return contents;
}

RankPeak::Reading RankPeak::last_reading() const {
  const std::scoped_lock lock(last_mutex_);
  return last_;
}

// The kernel counts a page of a group's memory for every rank that has touched it, and its mark
// keeps that page after the window is freed.
RankPeak::Reading RankPeak::measure(Counters& counters) const {
  const bool counts_resident = counts_ == Counts::resident_pages;
  const auto holdings = group_memory_.lock();
  const auto group = holdings ? holdings->size() : image::GroupMemoryHoldings::Size();
  Reading use{.shared_bytes = counts_resident ? 0 : group.share_bytes,
              .carried_bytes = group.share_bytes};
  std::uint64_t own_shared_bytes = 0;  // which the rank's processes mostly have in common
  for (auto& [pid, process] : counters.living) {
    const ProcessSize& size = process.size;
    const std::uint64_t counted = counts_resident ? size.resident_bytes : size.private_bytes;
    use.bytes += counted;
    const std::uint64_t of_group = std::min(size.shared_bytes, group.used_bytes);
    const std::uint64_t freed = counts_resident ? 0 : less(group.most_mapped_bytes, of_group);
    use.shared_bytes += counts_resident ? 0 : size.shared_bytes - of_group;
    use.carried_bytes += less(counted, counts_resident ? of_group : 0) + size.swapped_bytes;
    if (!counts_resident)
      own_shared_bytes = std::max(own_shared_bytes, size.shared_bytes - of_group);
    process.mark_bytes = counted + less(size.mark_bytes, size.resident_bytes + freed);
    if (process.is_new_fork)
      process.mark_bytes = std::min(process.mark_bytes, process.faults * bytes_of_a_fault());
    use.peak.bytes += process.mark_bytes;
  }
  use.carried_bytes += own_shared_bytes;
  return use;
}

// A process's mark ends with it, but its page faults pass to its parent. Each page that it had
// beyond its last known mark came by a fault, and each huge one is among those that the machine
// freed.
protocol::move::Peak RankPeak::use_of_ended(const Counters& before, const Counters& between,
                                            const Counters& now) {
  const std::uint64_t fault_bytes = bytes_of_a_fault();
  std::uint64_t faults = less(now.ended_faults, before.ended_faults);
  std::vector<EndedProgram> noted = between.noted;
  noted.insert(noted.end(), now.noted.begin(), now.noted.end());
  std::uint64_t measured_faults = 0;  // whose huge pages are in a noted mark
  for (const EndedProgram& program : noted) {
    faults = less(faults, program.faults);
    if (program.peak_bytes(fault_bytes) < program.faults * fault_bytes)
      measured_faults += program.faults;
  }
  std::uint64_t bytes = joint_peak_bytes(noted, fault_bytes);
  for (const auto& [pid, process] : before.living) {
    if (now.living.contains(pid) || process.mark_bytes >= process.faults * fault_bytes ||
        std::ranges::count(noted, process.size.own_pid, &EndedProgram::own_pid) > 0)
      continue;
    faults = less(faults, process.faults);
    bytes += process.mark_bytes;
  }
  bytes += faults * fault_bytes;
  const std::uint64_t huge_pages = std::min<std::uint64_t>(
      less(less(now.ended_faults, now.keepers_faults),
           less(before.ended_faults, before.keepers_faults) + measured_faults),
      std::max<std::int64_t>(0, now.huge_pages_freed - before.huge_pages_freed));
  return {bytes, bytes + huge_pages * image::huge_page_bytes};
}

}  // namespace ferry::agent
