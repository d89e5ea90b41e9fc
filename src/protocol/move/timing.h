// How long the parties of a move wait. No safety rests on any of these.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace ferry::protocol::move {

struct Timing {
  Duration retry = 500ms;       // before a message is first repeated
  Duration silence = 2500ms;    // of the destination, before the source withdraws
  Duration knock = 1s;          // of such silence, before the source asks that machine's kernel
  Duration starvation = 8s;     // in place of `silence`, if the kernel answers and the rank runs
  Duration impatience = 60s;    // without a knock, after such a wait has been in vain
  Duration invitation = 1s;     // for one witness to answer
  Duration gather = 5s;         // that a prepared move waits for the others of its drain
  Duration flush = 5s;          // for the rank to close its channels
  Duration vote = 10s;          // for the result, from a destination whose pulse goes on
  Duration resignation = 3s;    // that a drained witness waits for its votes to end
  Duration node_timeout = 60s;  // the job's
};

// When to repeat a message: soon at first, then at a quarter of that rate.
class Retry {
 public:
  explicit Retry(Duration first) : first_(first) {}

  void start(Instant now) {
    interval_ = first_;
    due_ = now + interval_;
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
