// Decides when to hold messages back, so that one system call can carry many. Programs repeat their
// patterns, so a message is held only if more messages are expected for its link. The last message
// of the burst sends them all. If it does not come, the held messages are sent at the program's
// next poll, or by the service thread within `timeouts::batch_hold_max`. If holding turns out to
// delay messages, it is suspended for a while.
#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "base/timeouts/rank.h"

namespace ferry::rank {

// The messages for one link between two polls.
class Burst {
 public:
  // Returns whether it is worth waiting for the next message.
  bool add(std::size_t bytes);
  void end() {
    if (messages_ > 0) learn();
  }

 private:
  void learn();

  unsigned messages_ = 0;
  unsigned expected_messages_ = 0;
  unsigned shorter_in_a_row_ = 0;
  std::size_t waiting_bytes_ = 0;
};

// The batching state of all links of a rank.
class Batching {
 public:
  // Call this for each message on any link. Each extends the time for which messages may be held.
  void note_message(std::size_t bytes);

  bool may_hold(Instant now);
  void held(Instant now);
  void released(Instant now);

  bool holding() const { return held_links_ > 0; }
  bool is_late(Instant now) const { return now > late_at_; }  // while it is holding
  Instant release_by() const { return holding() ? held_at_ + timeouts::batch_hold_max : never; }

  // Bursts tend to recur. So the service thread then wakes often by itself, and need not be woken
  // for each burst.
  bool held_lately(Instant now) const { return now < held_at_ + 2 * timeouts::batch_hold_max; }

 private:
  void suspend_if_late(Instant now);

  unsigned held_links_ = 0;
  Instant held_at_;
  Instant late_at_;
  Instant suspended_until_;
};

}  // namespace ferry::rank
