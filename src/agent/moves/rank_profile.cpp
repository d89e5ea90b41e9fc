#include "agent/moves/rank_profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>

#include "agent/rank_memory.h"
#include "base/kernel_time.h"
#include "image/numa/binding.h"
#include "image/proc.h"

namespace ferry::agent {

RankCounters read_rank_counters(int pid, const protocol::CounterAddresses& addresses) {
  RankCounters counters{Clock::now(),
                        read_marked<replay::ControlCopy>(pid, addresses.replay_control)};
  if (const auto clock = read_marked<protocol::WaitingClock>(pid, addresses.waiting_clock))
    counters.waited = clock->waited;
  clockid_t cpu_clock{};
  if (clock_getcpuclockid(pid, &cpu_clock) == 0) counters.cpu_time = read_clock(cpu_clock);
  return counters;
}

// The kernel may not tell, and callers divide by this.
std::uint32_t usable_cpu_count() {
  return std::max<std::uint32_t>(image::cpus_of(0).size(), 1);
}

std::uint64_t cpus_digest() {
  return std::hash<std::string>()(
      fmt::format("{} {}", image::boot_id(), fmt::join(image::cpus_of(0), ",")));
}

protocol::move::RankProfile profile_between(const RankCounters& before, const RankCounters& after) {
  const double seconds = std::max(to_seconds(after.read_at - before.read_at), 1e-3);
  protocol::move::RankProfile profile{
      .slack = std::clamp(to_seconds(after.waited - before.waited) / seconds, 0.0, 1.0),
      .cpus_used = to_seconds(after.cpu_time - before.cpu_time) / seconds};
  if (!before.calls || !after.calls) {
    profile.replay_obstacle = "it has not started MPI, or its memory cannot be read";
    return profile;
  }
  const auto rate_of = [&](std::uint64_t replay::ControlCopy::* counter) {
    return static_cast<double>(*after.calls.*counter - *before.calls.*counter) / seconds;
  };
  profile.completions_per_second = rate_of(&replay::ControlCopy::completions);
  profile.log_bytes_per_second = rate_of(&replay::ControlCopy::received_bytes) +
                                 profile.completions_per_second * replay::log_bytes_per_completion;
  if (rate_of(&replay::ControlCopy::caller_changes) > 0)
    profile.replay_obstacle = "several of its threads call MPI";
  if (profile.completions_per_second == 0)
    profile.replay_obstacle = "it has sent and received no message since the move began";
  if (after.calls->lent_windows > 0)
    profile.replay_obstacle = "other ranks may write to its windows, which no log records";
  return profile;
}

}  // namespace ferry::agent
