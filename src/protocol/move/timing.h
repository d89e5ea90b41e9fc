// How long the parties of a move wait. Safety does not depend on any of these values.
#pragma once

#include <algorithm>

#include "base/timeouts/job.h"
#include "base/timeouts/moves.h"

namespace ferry::protocol::move {

struct Timing {
  Duration retry = timeouts::move_retry;
  Duration silence = timeouts::destination_silence;
  Duration connect_probe = timeouts::destination_probe;
  Duration outage = timeouts::source_outage;
  Duration starvation = timeouts::starved_destination_silence;
  Duration probe_cooldown = timeouts::destination_probe_cooldown;
  Duration invitation = timeouts::witness_answer;
  Duration gather = timeouts::common_freeze;
  Duration flush = timeouts::rank_flush;
  Duration vote = timeouts::vote_result;
  Duration resignation = timeouts::witness_drain;
  Duration node_timeout = timeouts::default_node_timeout;  // the job's

  // How long a source waits for the destination to share its file locks. A destination that cannot
  // reach the source gives its own up after one node timeout.
  Duration lock_sharing() const {
    return std::min<Duration>(node_timeout, timeouts::brief_node_timeout_max) / 2;
  }

  // How long a moved rank waits for a process outside the job that has taken its lock for reading.
  Duration lock_reader() const {
    return std::max(node_timeout, std::min(timeouts::lock_reader_node_timeouts * node_timeout,
                                           timeouts::default_node_timeout));
  }
};

// When to repeat a message: soon at first, then at a quarter of that rate.
class Retry {
 public:
  explicit Retry(Duration first) : first_(first) {}

  void start(Instant now) {
    interval_ = first_;
    due_ = now + interval_;
  }
  void start_at_once(Instant now) {
    interval_ = first_ / 2;
    due_ = now;
  }
  void stop() { due_ = never; }
  Instant due() const { return due_; }

  bool fires(Instant now) {
    if (now < due_) return false;
    interval_ = std::min(2 * interval_, 4 * first_);
    due_ = now + interval_;
    return true;
  }

 private:
  Duration first_;
  Duration interval_{};
  Instant due_ = never;
};

}  // namespace ferry::protocol::move
