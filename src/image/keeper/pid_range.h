// Each process of a job has a pid namespace to itself, and each would number its threads and
// children from 2. Programs name files after those pids, so each namespace counts from a different
// start.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace ferry::image::keeper {

// Where pids are few, the job's own processes have consecutive ones.
struct JobPids {
  std::int32_t first = 0;
  std::uint32_t count = 1;
};

// Where a process starts, if the job's processes are listed node by node.
struct Seat {
  std::uint32_t index = 0;
  std::uint32_t neighbours = 1;  // the most that start on one node
  std::uint32_t host_index = 0;
  std::uint32_t host_count = 1;
};

// At pid_max the kernel goes on from here.
constexpr std::int32_t pid_after_wrap = 300;

inline std::int32_t wrap_pid(std::int64_t pid, std::int32_t pid_max) {
  if (pid < pid_max) return static_cast<std::int32_t>(pid);
  return static_cast<std::int32_t>(pid_after_wrap + (pid - pid_max) % (pid_max - pid_after_wrap));
}

constexpr std::int32_t small_pid_max = 1 << 15;
constexpr std::int32_t large_pid_max = 1 << 22;

// A limit between the two usual ones comes from the number of CPUs, and differs between hosts.
inline std::int32_t common_pid_max(std::int32_t pid_max) {
  return std::min(pid_max, small_pid_max);
}

inline std::int64_t free_pids(JobPids job, std::int32_t pid_max) {
  return std::max<std::int64_t>(0,
                                std::int64_t{common_pid_max(pid_max)} - pid_after_wrap - job.count);
}

// The pids that the job's processes do not use are cut into equal ranges. The index is
// bit-reversed, so that neighbouring ranks, which share a host, get ranges that are far apart.
inline std::int32_t first_pid_of_range(JobPids job, std::uint32_t index, std::int32_t pid_max) {
  const std::uint32_t ranges = std::bit_ceil(job.count);
  std::int64_t range = 0;
  for (std::uint32_t bit = 1; bit < ranges; bit *= 2)
    range = 2 * range + ((index & bit) != 0 ? 1 : 0);
  return wrap_pid(job.first + job.count + free_pids(job, pid_max) * range / ranges,
                  common_pid_max(pid_max));
}

// The kernel knows no such range. Before it starts a child or a thread, the preloaded library has
// the keeper set a counter back that has reached the range's last eighth, its reserve. A static
// program does not ask, and lives on the reserve until the keeper looks by itself.
struct PidRange {
  std::int32_t first = 0;
  std::int32_t count = 0;
  std::int32_t pid_max = 0;
  std::int32_t start = first;  // where a new rank begins

  std::int32_t reserve() const { return count / 8; }
  std::int32_t offset_of(std::int32_t pid) const {
    return pid >= first ? pid - first : pid + pid_max - pid_after_wrap - first;
  }
  bool contains(std::int32_t pid) const { return pid >= pid_after_wrap && offset_of(pid) < count; }
  bool is_before_reserve(std::int32_t pid) const { return offset_of(pid) < count - reserve(); }
};

// The keeper reports this in place of a wait status, if it has ended a rank that has had pids
// beyond its range. It reads as an exit with 125.
constexpr int wait_status_of_pid_overrun = 1 << 16 | 125 << 8;

// Under any limit but the large one, a job needs all pids for itself. In a small range a rank's
// children soon have the pids of its earlier ones, so a large job has fewer ranges than ranks.
// Ranks that start on one node never share one. Those that do begin at different places in it.
inline PidRange pid_range_of(JobPids job, std::uint32_t index, std::int32_t pid_max,
                             std::uint32_t ranks_on_a_node = 1) {
  constexpr std::int64_t ample_pids = 1000;
  const std::int64_t neighbours = std::max(128U, ranks_on_a_node);
  const std::int64_t free = free_pids(job, pid_max);
  if (const std::int64_t share = free / std::bit_ceil(job.count); share >= ample_pids)
    return {first_pid_of_range(job, index, pid_max), static_cast<std::int32_t>(share), pid_max};
  const std::int64_t ranges =
      std::min<std::int64_t>(job.count, std::max(neighbours, free / ample_pids));
  const std::int64_t count = free / ranges;
  const std::int64_t sharers = (job.count + ranges - 1) / ranges;
  const auto pid_at = [&](std::int64_t offset) {
    return wrap_pid(job.first + job.count + count * (index % ranges) + offset,
                    common_pid_max(pid_max));
  };
  return {pid_at(0), static_cast<std::int32_t>(count), pid_max,
          pid_at(count * (index / ranges) / sharers)};
}

// Under the large limit, several jobs fit above the small one, where most hosts' own pids end. A
// rank may choose among ranges that no other of its job can have, unless the job is very large.
class RangeChoices {
 public:
  RangeChoices(JobPids job, Seat seat)
      : job_(job),
        index_(seat.index),
        ranges_(std::min(job.count, std::max(2048U, seat.neighbours))),
        slots_(std::max({2 * ranges_, 4 * seat.neighbours, 128U})) {}

  std::uint32_t size() const { return slots_ / ranges_; }

  PidRange operator[](std::uint32_t choice) const {
    const std::uint32_t count = (large_pid_max - small_pid_max) / slots_;
    const std::uint32_t slot = (job_.first + choice * ranges_ + index_ % ranges_) % slots_;
    const std::uint32_t sharers = std::max(job_.count - 1, index_) / ranges_ + 1;
    const auto first = static_cast<std::int32_t>(small_pid_max + slot * count);
    return {first, static_cast<std::int32_t>(count), large_pid_max,
            first + static_cast<std::int32_t>(count * (index_ / ranges_) / sharers)};
  }

 private:
  JobPids job_;
  std::uint32_t index_;
  std::uint32_t ranges_;  // that the job uses
  std::uint32_t slots_;   // for all jobs
};

// A symbolic link in `guest_mount`. Its target has the fields of the PidRange, and the name of the
// pid namespace.
constexpr const char* pid_range_path = "/var/local/ferry-guest/pids";
// A named pipe there. A byte in it asks the keeper to look at the counter, as SIGCHLD does. It is
// for a process that has become another user's, and may not signal the keeper.
constexpr const char* pid_request_path = "/var/local/ferry-guest/pid-requests";
// This byte in it says that a new process has a pid beyond the range. The counter cannot tell that
// from the ids of threads that do not all fit into the range.
constexpr char process_beyond_range = '!';
constexpr const char* last_pid_path = "/proc/sys/kernel/ns_last_pid";

}  // namespace ferry::image::keeper
