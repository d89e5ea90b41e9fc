#include "rank/mutex.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <climits>
#include <ctime>

#include "base/own_call.h"
#include "base/timeouts/rank.h"

namespace ferry::rank {

// unlock() has no fence, so it may miss wanted_ while its own store is not yet visible. The loop
// below lasts longer than that. If it ever does not, the cost is one timeout.
void Mutex::sleep_while_held() {
  constexpr int looks = 4000;
  constexpr timespec timeout{.tv_nsec = timeouts::mutex_sleep / 1ns};
  wanted_ = 1;
  for (int look = 0; look < looks; ++look) {
    if (!held_) return;
  }
  own_call(SYS_futex, &wanted_, FUTEX_WAIT_PRIVATE, 1, &timeout);
}

void Mutex::wake_sleepers() {
  wanted_ = 0;
  own_call(SYS_futex, &wanted_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

}  // namespace ferry::rank
