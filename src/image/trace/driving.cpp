// Making a stopped thread run the stub.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <tuple>

#include "base/hang_watch.h"
#include "base/timeouts/image.h"
#include "image/proc.h"
#include "image/seccomp_filters.h"
#include "image/trace/call_gate.h"
#include "image/trace/tracee.h"
#include "image/trace/vdso.h"

namespace ferry::image {
namespace {

constexpr int stub_done_signal = SIGSTKFLT;
constexpr int system_call_stop = SIGTRAP | 0x80;
constexpr std::uint64_t all_signals = ~0ULL;
constexpr std::uint64_t direction_flag = 0x400;

bool holds_stub(const RemoteMemory& memory) {
  Bytes present(stub::machine_code().size());
  return memory.read(stub::code, present) && std::ranges::equal(present, stub::machine_code());
}

std::uint64_t seccomp_filters_of(int thread) {
  return count_foreign_filters(thread, read_proc(thread, "status").value_or(""));
}

bool is_killed(int pid) {
  return value_after(read_proc(pid, "status").value_or(""), "State").starts_with('Z');
}

}  // namespace

// A filter that the program has added may kill it for a call of ferry's.
Result<> Tracee::suspend_own_filter(int thread) {
  if (!inherited_filters_ || unfiltered_.contains(thread)) return {};
  if (seccomp_filters_of(thread) > *inherited_filters_ &&
      !trace(PTRACE_SETOPTIONS, thread, 0L, options_ | PTRACE_O_SUSPEND_SECCOMP))
    return fail(
        "it has a seccomp filter, and can move only if root runs it, under no other filter");
  unfiltered_.insert(thread);
  return {};
}

void Tracee::inherit_filters_from(int pid) {
  inherited_filters_ = seccomp_filters_of(pid);
}

Result<> Tracee::take_over(int thread, Registers registers, std::uint64_t blocked_signals) {
  FERRY_TRY(suspend_own_filter(thread));
  restored_.erase(thread);
  registers.orig_rax = -1;  // otherwise the kernel would first restart the program's own call
  FERRY_TRY(trace(PTRACE_SETSIGMASK, thread, sizeof blocked_signals, &blocked_signals));
  return trace(PTRACE_SETREGS, thread, 0L, &registers);
}

// Waits for any thread, because a killed leader is not reported until all other threads have been.
// But another process's end is left unread: its parent is told only then, and this one may just be
// ignoring SIGCHLD for ferry.
Result<int> Tracee::await_report(int thread) {
  for (int status = 0;;) {
    siginfo_t next{};
    if (TEMP_FAILURE_RETRY(waitid(P_ALL, 0, &next, WEXITED | WNOWAIT | __WALL | __WNOTHREAD)) != 0)
      return fail("the process has ended");
    if (const auto& gate = CallGate::of_this_thread(); gate && gate->has(next.si_pid)) {
      gate->take_pending_reports();
      continue;
    }
    const bool is_left = next.si_code != CLD_TRAPPED && !threads_.contains(next.si_pid);
    const int reporter = waitpid(is_left ? thread : next.si_pid, &status, __WALL | WNOHANG);
    const bool has_ended =
        reporter == 0 ? is_left && is_killed(pid_) : reporter < 0 || !WIFSTOPPED(status);
    if (has_ended) return fail("the process has ended");
    if (reporter == thread) return status;
    if (reporter != 0) FERRY_TRY(read_context(reporter));
    if (is_left) std::this_thread::sleep_for(timeouts::stop_poll_interval_min);
  }
}

Result<> Tracee::resume(int thread, int request, int awaited_signal, long delivered_signal) {
  const WatchedThread watched(thread);
  for (long signal = delivered_signal;;) {
    FERRY_TRY(trace(request, thread, 0L, signal));
    const int status = FERRY_TRY(await_report(thread));
    const int event = status >> 16;
    if (event == 0 && WSTOPSIG(status) == awaited_signal) return {};
    if (event == PTRACE_EVENT_CLONE || event == PTRACE_EVENT_FORK)
      FERRY_TRY(adopt_new_thread(thread));
    // SIGSTOP cannot be blocked. Once delivered it is remembered, and takes effect at let_go().
    signal = event == 0 && WSTOPSIG(status) == SIGSTOP ? SIGSTOP : 0;
    has_stop_signal_ |= signal != 0;
    if (event == 0 && signal == 0) return fail("signal {} hit ferry's stub", WSTOPSIG(status));
  }
}

Result<> Tracee::adopt_new_thread(int parent) {
  unsigned long id = 0;
  FERRY_TRY(trace(PTRACE_GETEVENTMSG, parent, 0L, &id));
  const int thread = static_cast<int>(id);
  // Its first stop may have been reported already.
  if (!threads_.contains(thread) && TEMP_FAILURE_RETRY(waitpid(thread, nullptr, __WALL)) < 0) {
    return fail("the process has ended");
  }
  threads_[thread] = threads_.at(parent);
  new_threads_.push_back(thread);
  return {};
}

// Before there is a stub, by way of a system call instruction that the process already has.
Result<std::uint64_t> Tracee::call_directly(long number, std::array<std::uint64_t, 6> arguments) {
  const int thread = threads_.contains(pid_) ? pid_ : threads_.begin()->first;
  Registers registers = threads_.at(thread).registers;
  registers.rip = stub::system_call;
  if (!holds_stub(memory_))
    registers.rip = FERRY_TRY(first_vdso_range(pid_)).start + FERRY_TRY(vdso_system_call_offset());
  registers.rax = number;
  std::tie(registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9) =
      std::tuple_cat(arguments);
  FERRY_TRY(take_over(thread, registers, all_signals));
  FERRY_TRY(resume(thread, PTRACE_SYSCALL, system_call_stop));  // its entry
  FERRY_TRY(resume(thread, PTRACE_SYSCALL, system_call_stop));  // its exit
  FERRY_TRY(trace(PTRACE_GETREGS, thread, 0L, &registers));
  return registers.rax;
}

Result<> Tracee::map_directly(Range range, int protection) {
  constexpr std::uint64_t flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE;
  const Address result =
      FERRY_TRY(call_directly(SYS_mmap, {range.start, range.size,
                                         static_cast<std::uint64_t>(protection), flags, ~0ULL, 0}));
  if (result == range.start) return {};
  const std::string hint = mapping_limit_hint(pid_, -static_cast<int>(result));
  return fail_errno("cannot map ferry's stub at {:#x}{}", range.start, hint);
}

Result<> Tracee::map_memory(Range range) {
  return map_directly(range, PROT_READ | PROT_WRITE);
}

Result<> Tracee::unmap_memory(Range range) {
  FERRY_TRY(call_directly(SYS_munmap, {range.start, range.size}));
  return {};
}

Result<> Tracee::plant_stub() {
  if (holds_stub(memory_)) return {};
  FERRY_TRY(map_memory({stub::cpu_times, stub::more_call_data - stub::cpu_times}));
  FERRY_TRY(map_directly({stub::code, page_bytes}, PROT_READ | PROT_EXEC));
  return memory_.write(stub::code, stub::machine_code());
}

Result<Address> Tracee::run_calls(int thread, Address start) {
  Registers registers = threads_.at(thread).registers;
  registers.rip = start;
  registers.rbx = stub::call_table;
  FERRY_TRY(take_over(thread, registers, ~(1ULL << (stub_done_signal - 1))));
  FERRY_TRY(resume(thread, PTRACE_CONT, stub_done_signal));
  FERRY_TRY(trace(PTRACE_GETREGS, thread, 0L, &registers));
  if (registers.orig_rax == SYS_tkill) return registers.rbx;
  return finish_calls_without_signal(thread, registers);
}

// The thread has stopped for a signal of the program that has the same number as the stub's signal.
// The kernel queues a signal again if the tracer delivers it while it is blocked. It must then stay
// blocked. So the tracer follows the calls one by one, and stops the stub before the stub sends its
// own signal.
Result<Address> Tracee::finish_calls_without_signal(int thread, Registers registers) {
  registers.rip = std::min<Address>(registers.rip, stub::report_done);
  FERRY_TRY(trace(PTRACE_SETREGS, thread, 0L, &registers));
  FERRY_TRY(trace(PTRACE_SETSIGMASK, thread, sizeof all_signals, &all_signals));
  long signal = stub_done_signal;
  do {
    FERRY_TRY(resume(thread, PTRACE_SYSCALL, system_call_stop, std::exchange(signal, 0)));  // entry
    FERRY_TRY(resume(thread, PTRACE_SYSCALL, system_call_stop));                            // exit
    FERRY_TRY(trace(PTRACE_GETREGS, thread, 0L, &registers));
  } while (registers.rip < stub::report_done);
  return registers.rbx;
}

// No thread may be left: let_go() would give it the context of the thread that made it.
Result<> Tracee::run_until_exit(std::span<const int> new_threads, Address entry, Address argument,
                                Range stacks) {
  const std::uint64_t stack_bytes = stacks.size / new_threads.size() / 16 * 16;
  Address stack_top = stacks.start;
  for (const int thread : new_threads) {
    Registers registers = threads_.extract(thread).mapped().registers;
    registers.rip = entry;
    registers.rdi = argument;
    registers.rsp = (stack_top += stack_bytes) - sizeof(Address);
    registers.eflags &= ~direction_flag;
    // These fail only if the process has been killed.
    if (take_over(thread, registers, all_signals)) std::ignore = trace(PTRACE_CONT, thread);
  }
  Result<> outcome;
  for (const int thread : new_threads) {
    if (Result<> exited = await_exit(thread); !exited) outcome = std::move(exited);
  }
  return outcome;
}

Result<> Tracee::await_exit(int thread) {
  Result<> outcome;
  int status = 0;
  while (TEMP_FAILURE_RETRY(waitpid(thread, &status, __WALL)) == thread && WIFSTOPPED(status)) {
    const int signal = status >> 16 == 0 ? WSTOPSIG(status) : 0;
    has_stop_signal_ |= signal == SIGSTOP;
    if (signal != 0 && signal != SIGSTOP) {
      outcome = fail("signal {} hit a thread of ferry's", signal);
      Registers exit_call = threads_.at(pid_).registers;
      exit_call.rip = stub::system_call;
      exit_call.rax = SYS_exit;
      std::ignore = take_over(thread, exit_call, all_signals);
    }
    std::ignore = trace(PTRACE_CONT, thread, 0L, long{signal == SIGSTOP ? SIGSTOP : 0});
  }
  return WIFEXITED(status) ? outcome : fail("the process has ended");
}

Result<Tracee> Tracee::split_off(int child_pid) {
  Tracee child(child_pid, FERRY_TRY(RemoteMemory::open(child_pid)));
  child.threads_.insert(threads_.extract(child_pid));
  return child;
}

Result<> Tracee::execute(Address path, Address words) {
  const auto result = FERRY_TRY(call_directly(SYS_execve, {path, words, words}));
  errno = -static_cast<int>(result);
  if (result != 0) return fail_errno("cannot execute ferry-keeper for a process");
  memory_ = FERRY_TRY(RemoteMemory::open(pid_));
  return trace(PTRACE_GETREGS, pid_, 0L, &threads_.at(pid_).registers);
}

// Its parent learns of its end only once the tracer has waited for it.
Result<> Tracee::end_with(int wait_status) {
  Context& context = threads_.at(pid_);
  context.blocked_signals = 0;
  context.registers.rip = stub::system_call;
  context.registers.orig_rax = -1;
  context.registers.rax = SYS_exit_group;
  context.registers.rdi = WEXITSTATUS(wait_status);
  FERRY_TRY(restore_contexts());
  if (WIFSIGNALED(wait_status)) kill(pid_, WTERMSIG(wait_status));
  int status = W_STOPCODE(0);
  while (WIFSTOPPED(status)) {
    Result<> resumed = trace(PTRACE_CONT, pid_, 0L, long{WSTOPSIG(status)});
    if (!resumed && resumed.error().error_number != 0) return resumed;  // else it was killed
    if (TEMP_FAILURE_RETRY(waitpid(pid_, &status, __WALL)) < 0)
      return fail_errno("cannot wait for a process");
  }
  return {};
}

}  // namespace ferry::image
