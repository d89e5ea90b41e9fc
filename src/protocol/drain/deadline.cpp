#include "protocol/drain/deadline.h"

#include <algorithm>

#include "base/timeouts/commands.h"
#include "base/timeouts/moves.h"

namespace ferry::protocol::drain {
namespace {

// A short probe can overrate a link, and the job's own messages use it too.
constexpr double margin_for_copy = 1.15;

// The end of a pre-copy, the freeze and the restore take about this many times as many steps as the
// preparation does. On a node that lacks CPUs, each step waits for one. See journal/deadlines.md.
constexpr int preparations_per_freeze = 4;

// A copy may need 85% of a notice, so a wait gets a fifth of the rest.
constexpr double share_for_patience = 0.03;

// A link that carries next to nothing must not overflow a Duration.
constexpr double copy_seconds_max = 1e8;

// The threads of an agent share its mappings and descriptors, so further CPUs gain little.
constexpr std::uint32_t ranks_rebuilt_at_once_max = 4;

// Not timeouts: what each costs a freeze. See journal/bugs/full-node-misses-deadline.md.
constexpr double seconds_per_process = 0.015;
constexpr double seconds_per_thread = 0.002;
constexpr double seconds_per_descriptor = 0.0002;

}  // namespace

Duration RankContents::work() const {
  return from_seconds(processes * seconds_per_process + threads * seconds_per_thread +
                      descriptors * seconds_per_descriptor);
}

void Cargo::add_rank(RankContents contents, std::uint32_t cpus) {
  const Duration work = contents.work();
  work_of_all_ranks += work / std::min(cpus, ranks_rebuilt_at_once_max);
  work_of_slowest_rank = std::max(work_of_slowest_rank, work);
}

Duration Cargo::copy_time(double bytes_per_second) const {
  const double seconds = static_cast<double>(bytes) / bytes_per_second;
  return from_seconds(std::min(seconds, copy_seconds_max)) + file_work +
         std::max(work_of_all_ranks, work_of_slowest_rank);
}

Duration patience_within(Duration time) {
  return from_seconds(share_for_patience * to_seconds(time));
}

Duration wait_for_cordons(std::optional<Duration> deadline) {
  return deadline ? std::clamp(patience_within(*deadline), Duration(), timeouts::cordon)
                  : timeouts::cordon;
}

void Deadline::tighten(Instant at, Duration doubt, Instant now) {
  at_ = std::min(at_, at);
  earliest_ = std::min(earliest_, at - doubt);
  end_of_patience_ = std::min(end_of_patience_, now + patience_within(earliest_ - now));
}

Instant Deadline::latest_freeze(Duration copy_time, Duration preparation) const {
  if (!is_set()) return never;
  return earliest_ - from_seconds(margin_for_copy * to_seconds(copy_time)) -
         preparations_per_freeze * preparation - timeouts::deadline_margin;
}

bool Deadline::leaves_no_time_to_search(Duration copy_time, Instant now) const {
  if (!is_set()) return false;
  const Duration slack = earliest_ - now - copy_time;
  return slack >= Duration() && slack < timeouts::deadline_margin;
}

}  // namespace ferry::protocol::drain
