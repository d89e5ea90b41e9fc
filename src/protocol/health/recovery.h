// When a node that its health command has closed opens again. It never does if anyone else has
// ordered it closed too, because that one may switch it off.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/timeouts/health.h"

namespace ferry::protocol::health {

class Recovery {
 public:
  struct Node {
    bool is_open = true;
    std::uint64_t cordon_count = 0;  // how often anyone has ordered it closed
  };

  void on_failure() { healthy_since_.reset(); }

  // The health command has ordered a drain.
  void on_drain(Node before, Node after) {
    const bool is_own = before.is_open || before.cordon_count == own_cordon_;
    own_cordon_ = is_own ? std::optional(after.cordon_count) : std::nullopt;
  }

  // If the node is to open now, returns how long it had to be healthy. That time doubles, because
  // each relapse stalls the job.
  std::optional<Duration> on_success(Node node, Instant now) {
    healthy_since_ = healthy_since_.value_or(now);
    const Duration healthy = now - *healthy_since_;
    if (node.is_open && healthy >= timeouts::health_recovery_max)
      needed_ = timeouts::health_recovery_min;
    if (node.is_open || node.cordon_count != own_cordon_ || healthy < needed_) return std::nullopt;
    own_cordon_.reset();
    return std::exchange(needed_, std::min<Duration>(2 * needed_, timeouts::health_recovery_max));
  }

 private:
  std::optional<std::uint64_t> own_cordon_;  // the count, as long as all orders were the command's
  std::optional<Instant> healthy_since_;     // the first success since the last failure
  Duration needed_ = timeouts::health_recovery_min;
};

}  // namespace ferry::protocol::health
