#include "image/source/late_threads.h"

#include <sys/wait.h>

#include "base/catching.h"
#include "image/borrow.h"
#include "image/threads/interrupted_call.h"

namespace ferry::image {
namespace {

Result<> release(int pid, int thread, Duration now) {
  Tracee tracee(pid, FERRY_TRY(RemoteMemory::open(pid)));
  const Fd pidfd = FERRY_TRY(open_pidfd(pid));
  tracee.inherit_filters_from(getpid());
  FERRY_TRY(tracee.await_late_stop(thread));
  Trampolines trampolines(tracee);
  for (auto& [id, context] : tracee.threads()) {
    const StoppedCall call{tracee.memory(), pidfd.get(), context.registers, trampolines};
    const auto deadline =
        suspend_call(call, id, context.blocked_signals, {now}).value_or(std::nullopt);
    if (deadline) std::ignore = set_time_left(call.memory, call.registers, *deadline - now);
  }
  return tracee.let_go();
}

}  // namespace

void release_late_threads(const LateThreads& threads, const ClockOffsets& clocks) {
  for (siginfo_t next{}; TEMP_FAILURE_RETRY(waitid(
                             P_ALL, 0, &next, WEXITED | WNOWAIT | __WALL | __WNOTHREAD)) == 0;) {
    const int thread = next.si_pid;
    const int pid = threads.contains(thread) ? threads.at(thread) : thread;  // as after execve
    if (catching([&] { return release(pid, thread, read_clocks(clocks).monotonic); })) continue;
    waitpid(thread, nullptr, __WALL | WNOHANG);
    std::ignore = trace(PTRACE_DETACH, thread);
  }
}

}  // namespace ferry::image
