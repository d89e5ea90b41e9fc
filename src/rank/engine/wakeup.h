// Lets one thread wake other threads, like a condition variable that can also wait for descriptors.
// All threads hold the same lock, except while they sleep.
#pragma once

#include <poll.h>

#include "base/fd.h"
#include "base/time.h"
#include "rank/mutex.h"

namespace ferry::rank {

class Wakeup {
 public:
  // A closed gate knows the service thread by its sleep; see own_call.h.
  enum class Sleeper : std::uint8_t { program, service };

  explicit Wakeup(Sleeper sleeper);

  int descriptor() const { return event_.get(); }
  bool has_sleepers() const { return sleepers_ > 0; }
  void wake() {
    if (has_sleepers() && !waking_) start_waking();
  }

  // Releases the lock and sleeps until wake() is called, a descriptor is ready, or the time is up.
  void sleep(Lock& lock, Instant until, pollfd first, pollfd second = {.fd = -1});

 private:
  [[gnu::cold]] void start_waking();

  Fd event_;
  Sleeper sleeper_;
  unsigned sleepers_ = 0;
  bool waking_ = false;
};

}  // namespace ferry::rank
