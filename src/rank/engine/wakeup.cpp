#include "rank/engine/wakeup.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "base/kernel_time.h"
#include "base/own_call.h"

namespace ferry::rank {

Wakeup::Wakeup(Sleeper sleeper)
    : event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), sleeper_(sleeper) {
  FERRY_CHECK(event_);
}

void Wakeup::start_waking() {
  waking_ = true;
  const eventfd_t one = 1;
  own_call(SYS_write, event_.get(), &one, sizeof one);
}

void Wakeup::sleep(Lock& lock, Instant until, pollfd first, pollfd second) {
  timespec timeout = to_timespec(std::max(until - Clock::now(), Duration::zero()));
  std::array entries{pollfd{.fd = event_.get(), .events = POLLIN}, first, second};

  ++sleepers_;
  lock.unlock();
  timespec* const limit = until == never ? nullptr : &timeout;
  if (sleeper_ == Sleeper::service) {
    own_call(SYS_ppoll, entries.data(), entries.size(), limit);
  } else {
    ppoll(entries.data(), entries.size(), limit, nullptr);
  }
  lock.lock();

  // The eventfd stays readable until the last sleeper is awake.
  eventfd_t wakeups = 0;
  if (--sleepers_ == 0 && std::exchange(waking_, false))
    own_call(SYS_read, event_.get(), &wakeups, sizeof wakeups);
}

}  // namespace ferry::rank
