#include "image/trace/put_off_signals.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <cstring>

#include "base/log.h"
#include "base/own_locks.h"
#include "image/trace/tracee.h"

namespace ferry::image {
namespace {

// A thread whose memory cannot be read has been killed.
bool is_locked(int thread, Address locks) {
  long word = 0;
  static_assert(sizeof(OwnLocks) == sizeof word);
  return syscall(SYS_ptrace, PTRACE_PEEKDATA, thread, locks, &word) == 0 &&
         std::bit_cast<OwnLocks>(word).count != 0;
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

std::optional<Address> PutOffSignals::locks_of(int process, int thread) {
  if (!distances_.contains(process)) {
    const std::optional<std::int64_t> distance = find_locks_(thread);
    if (!distance) return std::nullopt;
    distances_[process] = *distance;
  }
  Registers registers{};
  if (!trace(PTRACE_GETREGS, thread, 0L, &registers)) return std::nullopt;
  return registers.fs_base + distances_.at(process);
}

bool PutOffSignals::must_wait(int process, int thread) {
  if (has(thread) && !queues_.at(thread).has_sent_first) return true;
  const std::optional<Address> locks = locks_of(process, thread);
  return locks && is_locked(thread, *locks);
}

bool PutOffSignals::take(int process, int thread) {
  const std::optional<Address> locks = locks_of(process, thread);
  siginfo_t signal{};
  if (!locks || !trace(PTRACE_GETSIGINFO, thread, 0L, &signal) || !await_unlock(thread, *locks))
    return false;
  queues_.try_emplace(thread, process, *locks).first->second.signals.push_back(signal);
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
