// Decides when the agent next reads a rank's output. A read wakes the agent and the launcher, and
// on a full node those take the core of a rank, for which the others then wait. So a rank that
// keeps writing a few bytes at a time is read only now and then.
#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/timeouts/job.h"

namespace ferry::agent {

class ReadPacer {
 public:
  // So many reads in a row have no pause, so that the lines of ranks that take turns stay in order.
  static constexpr int burst_reads = 64;
  // A rank that has written this much in one pause may soon wait for its pipe.
  static constexpr std::size_t bulk_bytes = 16 * kibibyte;
  static constexpr std::size_t terminal_bulk_bytes = 2 * kibibyte;

  explicit ReadPacer(std::size_t bulk = bulk_bytes) : bulk_bytes_(bulk) {}

  Duration pause_after_read(std::size_t bytes, Instant now) {
    if (bytes >= bulk_bytes_) bulk_until_ = now + timeouts::output_bulk;
    if (now < bulk_until_) return {};
    due_ = std::max(due_, now - burst_reads * timeouts::output_read_interval) +
           timeouts::output_read_interval;
    return std::max(due_ - now, Duration::zero());
  }

 private:
  std::size_t bulk_bytes_;
  Instant due_ = Instant::min();  // when the next read is due, had all been an interval apart
  Instant bulk_until_ = Instant::min();
};

}  // namespace ferry::agent
