// When the health command lifts its hold on a node.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/timeouts/health.h"

namespace ferry::protocol::health {

class Recovery {
 public:
  void on_failure() { healthy_since_.reset(); }

  // If the hold ends now, returns how long the node had to be healthy. That time doubles, because
  // each relapse stalls the job.
  std::optional<Duration> on_success(bool is_held, Instant now) {
    healthy_since_ = healthy_since_.value_or(now);
    const Duration healthy = now - *healthy_since_;
    if (!is_held && healthy >= timeouts::health_recovery_max)
      needed_ = timeouts::health_recovery_min;
    if (!is_held || healthy < needed_) return std::nullopt;
    return std::exchange(needed_, std::min<Duration>(2 * needed_, timeouts::health_recovery_max));
  }

 private:
  std::optional<Instant> healthy_since_;  // the first success since the last failure
  Duration needed_ = timeouts::health_recovery_min;
};

}  // namespace ferry::protocol::health
