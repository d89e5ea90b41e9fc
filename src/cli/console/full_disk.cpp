#include "cli/console/full_disk.h"

#include <algorithm>
#include <cstdlib>

#include "base/log.h"
#include "base/timeouts/job.h"
#include "protocol/submitted_job.h"

namespace ferry::cli {

FullDisk::Remedy FullDisk::note_refusal(Duration limit) {
  if (has_dropped_) return Remedy::drop;
  if (!since_) {
    since_ = Clock::now();
    say("the disk of the job's output is full; the output waits for room, for up to {:.0f} s",
        to_seconds(limit));
  }
  // Agents that must quit do not keep the output for long.
  if (Clock::now() - *since_ < (is_hurried_ ? timeouts::agent_quit / 2 : limit))
    return Remedy::retry;
  const auto is_set = [](const char* name) { return std::getenv(name) != nullptr; };
  if (std::ranges::none_of(protocol::batch_job_names, is_set)) return Remedy::leave;
  has_dropped_ = true;
  say("the disk of the job's output is still full; what does not fit is left out");
  return Remedy::drop;
}

}  // namespace ferry::cli
