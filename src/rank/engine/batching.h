// When to hold small writes back, so that one system call can carry many. A held write goes out at
// the program's next poll. Should the program compute instead, the service thread sends it within
// `hold_max`, and holding is then given up for a while.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace ferry::rank {

class Batching {
 public:
  static constexpr Duration hold_max = 1ms;

  // Whether a write is part of a burst, given those on its link since the last poll.
  static bool is_burst(unsigned earlier_writes, std::size_t bytes) {
    return earlier_writes >= 3 && bytes <= 8 * kibibyte;
  }

  bool try_hold(Instant now) {
    if (now < distrusted_until_) return false;
    if (!holding_) held_at_ = now;
    return holding_ = true;
  }

  bool holding() const { return holding_; }
  Instant release_by() const { return holding_ ? held_at_ + hold_max : never; }

  // Bursts tend to recur, and a service thread that is about to wake anyway need not be roused.
  bool held_lately(Instant now) const { return now < held_at_ + 2 * hold_max; }

  // Holding that delays messages may then cost a hundredth of the time at most.
  void released(Instant now) {
    holding_ = false;
    const Duration held_for = now - held_at_;
    if (held_for > 200us) distrusted_until_ = now + 100 * std::min(held_for, hold_max);
  }

 private:
  bool holding_ = false;
  Instant held_at_;
  Instant distrusted_until_;
};

}  // namespace ferry::rank
