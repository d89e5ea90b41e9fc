#include "rank/engine/home_cpu.h"

#include <sched.h>
#include <unistd.h>

#include <csignal>

#include "image/guest/kept_errno.h"

namespace ferry::rank {

// Signals wait, since a child that a handler started would inherit the single CPU.
void return_to_home_cpu() {
  const std::uint64_t home = replay_control.home_cpu;
  if (static_cast<std::uint64_t>(sched_getcpu()) == home || gettid() != getpid()) return;
  const image::KeptErrno kept;
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  if (!CPU_ISSET(home, &allowed)) return forget_home_cpu();
  cpu_set_t only_home{};
  CPU_SET(home, &only_home);
  sigset_t all;
  sigset_t blocked;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &blocked);
  if (sched_setaffinity(0, sizeof only_home, &only_home) == 0)
    sched_setaffinity(0, sizeof allowed, &allowed);
  pthread_sigmask(SIG_SETMASK, &blocked, nullptr);
}

}  // namespace ferry::rank
