#include "rank/engine/home_cpu.h"

#include <sched.h>
#include <sys/syscall.h>

#include <csignal>

#include "base/own_call.h"
#include "image/guest/kept_errno.h"

namespace ferry::rank {

// Signals wait, since a child that a handler started would inherit the single CPU.
void return_to_home_cpu() {
  const std::uint64_t home = replay_control.home_cpu;
  if (static_cast<std::uint64_t>(sched_getcpu()) == home ||
      own_call(SYS_gettid) != own_call(SYS_getpid))
    return;
  const image::KeptErrno kept;
  cpu_set_t allowed{};
  own_call(SYS_sched_getaffinity, 0, sizeof allowed, &allowed);
  if (!CPU_ISSET(home, &allowed)) return forget_home_cpu();
  cpu_set_t only_home{};
  CPU_SET(home, &only_home);
  const std::uint64_t waiting = UINT64_MAX;
  std::uint64_t blocked = 0;
  own_call(SYS_rt_sigprocmask, SIG_BLOCK, &waiting, &blocked, sizeof waiting);
  if (own_call(SYS_sched_setaffinity, 0, sizeof only_home, &only_home) == 0)
    own_call(SYS_sched_setaffinity, 0, sizeof allowed, &allowed);
  own_call(SYS_rt_sigprocmask, SIG_SETMASK, &blocked, 0, sizeof blocked);
}

}  // namespace ferry::rank
