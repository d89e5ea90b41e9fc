#include "image/replay/endless_wait.h"

#include <sys/syscall.h>

#include <algorithm>
#include <vector>

#include "base/blocked_call.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

bool is_wait_for_descriptor(const SystemCall& call) {
  switch (call.number) {
    case SYS_read:
    case SYS_readv:
      return true;
    case SYS_poll:
      return static_cast<int>(call.arguments[2]) < 0;
    case SYS_ppoll:
      return call.arguments[2] == 0;
    case SYS_select:
    case SYS_pselect6:
      return call.arguments[4] == 0;
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return static_cast<int>(call.arguments[3]) < 0;
    default:
      return false;
  }
}

bool waits_without_timeout(int thread) {
  const SystemCall call = find_system_call(thread);
  return is_wait_for_descriptor(call) || (call.number == SYS_futex && call.arguments[3] == 0);
}

}  // namespace

bool waits_endlessly(int twin_pid) {
  if (is_wait_for_descriptor(find_system_call(twin_pid))) return true;
  return waits_without_timeout(twin_pid) &&
         std::ranges::all_of(list_proc(twin_pid, "task").value_or(std::vector<int>()),
                             waits_without_timeout);
}

}  // namespace ferry::image
