#include "image/trace/put_off_signals.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

#include "base/log.h"
#include "base/own_locks.h"
#include "image/trace/tracee.h"

namespace ferry::image {
namespace {

// A thread whose memory cannot be read has been killed.
bool is_locked(int thread, Address locks) {
  const auto found = RemoteMemory::open(thread).and_then(
      [&](const RemoteMemory& memory) { return memory.load<OwnLocks>(locks); });
  return found && found->count != 0;
}

Result<> await_unlock(int thread, Address locks) {
  const RemoteMemory memory = FERRY_TRY(RemoteMemory::open(thread));
  return memory.store(locks + offsetof(OwnLocks, is_awaited), std::uint32_t{1});
}

// One process may not pose as the kernel, or as a caller of kill(), to another.
int code_to_send(const siginfo_t& signal) {
  return signal.si_code >= 0 || signal.si_code == SI_TKILL ? SI_QUEUE : signal.si_code;
}

}  // namespace

bool PutOffSignals::take(int process, int thread) {
  const std::optional<std::int64_t> distance = find_locks_(thread);
  Registers registers{};
  siginfo_t signal{};
  if (!distance || !trace(PTRACE_GETREGS, thread, 0L, &registers) ||
      !trace(PTRACE_GETSIGINFO, thread, 0L, &signal))
    return false;
  const Address locks = registers.fs_base + *distance;
  if (!is_locked(thread, locks) || !await_unlock(thread, locks)) return false;
  queues_.try_emplace(thread, process, locks).first->second.signals.push_back(signal);
  return true;
}

bool PutOffSignals::has_come_back(int thread) {
  const auto found = queues_.find(thread);
  if (found == queues_.end() || !found->second.has_sent_first) return false;
  Queue& queue = found->second;
  siginfo_t& first = queue.signals.front();
  siginfo_t signal{};
  if (!trace(PTRACE_GETSIGINFO, thread, 0L, &signal) || signal.si_signo != first.si_signo)
    return false;
  if (const Result<> set = trace(PTRACE_SETSIGINFO, thread, 0L, &first); !set)
    log_info("the gate cannot name the sender of a signal: {}", set.error().message);
  queue.signals.pop_front();
  queue.has_sent_first = false;
  if (queue.signals.empty()) {
    queues_.erase(found);
  } else {
    send_first(thread, queue);
  }
  return true;
}

void PutOffSignals::send_if_unlocked(int thread) {
  const auto found = queues_.find(thread);
  if (found == queues_.end() || found->second.has_sent_first) return;
  if (!is_locked(thread, found->second.locks)) send_first(thread, found->second);
}

void PutOffSignals::send_all(int thread) {
  const auto entry = queues_.extract(thread);
  if (!entry) return;
  for (Queue& queue = entry.mapped(); !queue.signals.empty(); queue.signals.pop_front()) {
    if (!queue.has_sent_first) send_first(thread, queue);
    queue.has_sent_first = false;
  }
}

void PutOffSignals::send_first(int thread, Queue& queue) {
  siginfo_t signal = queue.signals.front();
  signal.si_code = code_to_send(signal);
  queue.has_sent_first = true;
  if (syscall(SYS_rt_tgsigqueueinfo, queue.process, thread, signal.si_signo, &signal) != 0) {
    log_warning("the gate cannot give signal {} back to thread {}: {}", signal.si_signo, thread,
                std::strerror(errno));
  }
}

}  // namespace ferry::image
