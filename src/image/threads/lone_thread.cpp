#include "image/threads/lone_thread.h"

#include "image/borrow.h"

namespace ferry::image {

Result<> release_lone_thread(int pid, int thread, const Stop& stop) {
  Tracee tracee(pid, FERRY_TRY(RemoteMemory::open(pid)));
  const Fd pidfd = FERRY_TRY(open_pidfd(pid));
  tracee.inherit_filters_from(getpid());
  FERRY_TRY(tracee.await_late_stop(thread));
  Trampolines trampolines(tracee);
  for (auto& [id, context] : tracee.threads()) {
    const StoppedCall call{tracee.memory(), pidfd.get(), context.registers, trampolines};
    const auto deadline =
        suspend_call(call, id, context.blocked_signals, stop).value_or(std::nullopt);
    if (deadline) std::ignore = set_time_left(call.memory, call.registers, *deadline - stop.now);
  }
  return tracee.let_go();
}

}  // namespace ferry::image
