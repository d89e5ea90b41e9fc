// How fast a node's pre-copies may go without holding up the job's messages.
//
// TCP alone would fill the link's queue, and every halo would wait in it. So after a short probe at
// full speed the rate stays below the link's, and drops whenever a queue begins to stand.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace ferry::agent {

class Courtesy {
 public:
  // 0: no limit.
  std::uint64_t bytes_per_second(Instant now) const;

  // After each write.
  void note(std::uint64_t bytes, Duration queueing_delay, Instant now);

 private:
  void end_period(double achieved_rate);

  double rate_ = 0;
  double rate_min_ = 0;
  bool warmed_up_ = false;
  Instant noted_at_;
  Instant trusted_at_;
  Instant period_began_;
  std::uint64_t period_bytes_ = 0;
  Duration period_delay_min_ = Duration::max();
};

}  // namespace ferry::agent
