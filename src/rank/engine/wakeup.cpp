#include "rank/engine/wakeup.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "base/kernel_time.h"

namespace ferry::rank {

Wakeup::Wakeup() : event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  FERRY_CHECK(event_);
}

void Wakeup::start_waking() {
  waking_ = true;
  eventfd_write(event_.get(), 1);
}

void Wakeup::sleep(Lock& lock, Instant until, pollfd first, pollfd second) {
  const timespec timeout = to_timespec(std::max(until - Clock::now(), Duration::zero()));
  std::array entries{pollfd{.fd = event_.get(), .events = POLLIN}, first, second};

  ++sleepers_;
  lock.unlock();
  ppoll(entries.data(), entries.size(), until == never ? nullptr : &timeout, nullptr);
  lock.lock();

  // The eventfd stays readable until the last sleeper is awake.
  eventfd_t wakeups = 0;
  if (--sleepers_ == 0 && std::exchange(waking_, false)) eventfd_read(event_.get(), &wakeups);
}

}  // namespace ferry::rank
