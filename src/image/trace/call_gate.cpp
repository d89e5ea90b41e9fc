// A thread stops at the entry and the exit of every call. That is too slow for the library's polls.
// So where the kernel can (Linux 6.4), the thread runs between calls under syscall user dispatch,
// which exempts the library's instruction and turns any other call into a SIGSYS. The gate takes
// that signal, and has the call made again. The kernel would unblock or reset a SIGSYS that is
// blocked or ignored, so such a thread, and one that enters a handler, runs without the exemption.
// The library's service thread blocks all signals, but runs none of the program's code. So from its
// next sleep on it does not stop at all.
#include "image/trace/call_gate.h"

#include <linux/audit.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <thread>

#include "base/own_call.h"
#include "base/timeouts/image.h"
#include "image/proc.h"
#include "image/trace/tracee.h"

namespace ferry::image {
namespace {

constexpr int set_dispatch_request = 0x4210;
constexpr int get_dispatch_request = 0x4211;
constexpr int dispatch_signal_code = 2;
constexpr int call_stop_signal = SIGTRAP | 0x80;
constexpr std::uint64_t call_instruction_bytes = 2;

struct Dispatch {
  std::uint64_t is_on = 0;
  std::uint64_t selector = 0;
  std::uint64_t exempt_start = 0;
  std::uint64_t exempt_bytes = 0;
};

bool set_dispatch(int thread, Dispatch dispatch) {
  return trace(set_dispatch_request, thread, sizeof dispatch, &dispatch).has_value();
}

// Every request fails only for a thread that has been killed, and its end is then reported.
Registers registers_of(int thread) {
  Registers registers{};
  std::ignore = trace(PTRACE_GETREGS, thread, 0L, &registers);
  return registers;
}

siginfo_t signal_of(int thread) {
  siginfo_t signal{};
  std::ignore = trace(PTRACE_GETSIGINFO, thread, 0L, &signal);
  return signal;
}

__ptrace_syscall_info call_stop_of(int thread) {
  __ptrace_syscall_info stop{};
  std::ignore = trace(PTRACE_GET_SYSCALL_INFO, thread, sizeof stop, &stop);
  return stop;
}

SystemCall call_in(int thread, const Registers& at) {
  return {thread, at.orig_rax, {at.rdi, at.rsi, at.rdx, at.r10, at.r8, at.r9}};
}

bool is_dispatch_stop(int thread, int signal) {
  return signal == SIGSYS && signal_of(thread).si_code == dispatch_signal_code;
}

// Puts the thread back before the instruction of a call that has not begun.
void rewind_call(int thread) {
  Registers registers = registers_of(thread);
  registers.rip -= call_instruction_bytes;
  registers.rax = std::exchange(registers.orig_rax, -1);
  std::ignore = trace(PTRACE_SETREGS, thread, 0L, &registers);
}

// It runs none of the program's code before that PTRACE_EVENT_STOP.
void stop_again(int thread) {
  std::ignore = trace(PTRACE_INTERRUPT, thread);
  std::ignore = trace(PTRACE_CONT, thread);
}

std::uint64_t signal_set_of(int thread, std::string_view label) {
  return leading_number(value_after(read_proc(thread, "status").value_or(""), label), 16);
}

bool ignores(int thread, int signal) {
  constexpr std::uint64_t by_default =
      signal_bit(SIGCHLD) | signal_bit(SIGCONT) | signal_bit(SIGURG) | signal_bit(SIGWINCH);
  return ((signal_set_of(thread, "SigIgn") | (by_default & ~signal_set_of(thread, "SigCgt"))) &
          signal_bit(signal)) != 0;
}

// The kernel's codes for that go from ERESTARTSYS to ERESTART_RESTARTBLOCK.
bool will_restart_call(const Registers& registers) {
  const auto result = static_cast<std::int64_t>(registers.rax);
  return static_cast<std::int64_t>(registers.orig_rax) >= 0 && result <= -512 && result >= -516;
}

}  // namespace

std::unique_ptr<CallGate>& CallGate::of_this_thread() {
  thread_local std::unique_ptr<CallGate> gate;
  return gate;
}

bool CallGate::can_exempt(int stopped_thread) {
  Dispatch present;
  return trace(get_dispatch_request, stopped_thread, sizeof present, &present).has_value();
}

// The kernel restarts a call only on its way out of a stop for a signal.
void CallGate::admit(int process, int thread, bool has_stop_signal) {
  admit_interrupted(process, thread);
  std::ignore = trace(PTRACE_SETOPTIONS, thread, 0L, PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL);
  if (!has_stop_signal && signal_of(thread).si_code != call_stop_signal)
    return start(thread, threads_[thread]);
  threads_[thread].stage = Stage::entering;
  stop_again(thread);
}

void CallGate::admit_interrupted(int process, int thread) {
  threads_[thread] = {.process = process, .is_exempting = true};
  if (processes_.contains(process)) return;
  processes_[process].may_exempt = can_exempt(thread) && !ignores(process, SIGSYS);
}

// A thread that was asleep in a call is held in that state, so that a signal still ends the call.
void CallGate::start(int id, Thread& thread) {
  const Registers registers = registers_of(id);
  const bool is_held = will_restart_call(registers) && !passes(call_in(id, registers));
  thread.stage = is_held ? Stage::held : Stage::running;
  if (!is_held) follow_calls(id, thread);
}

void CallGate::hand_over(int thread) {
  const auto entry = threads_.extract(thread);
  std::ignore = trace(PTRACE_INTERRUPT, thread);
  if (entry && entry.mapped().stage >= Stage::held) std::ignore = trace(PTRACE_CONT, thread);
}

long CallGate::call_off(int process, int thread, int wait_status) {
  const int signal = WSTOPSIG(wait_status);
  if (signal != call_stop_signal && !is_dispatch_stop(thread, signal)) {
    if (put_off_.has_come_back(thread) || !may_put_off(process, thread, signal)) return signal;
    return put_off_.take(process, thread) ? 0 : signal;
  }
  if (call_stop_of(thread).op != PTRACE_SYSCALL_INFO_EXIT) rewind_call(thread);
  return 0;
}

void CallGate::undo_changes(int thread) {
  set_dispatch(thread, {});
  put_off_.send_all(thread);
}

// A runtime that signals its own threads waits for their handlers, so those run at once.
bool CallGate::may_put_off(int process, int id, int signal) {
  constexpr std::array faults{SIGSEGV, SIGBUS, SIGILL, SIGTRAP, SIGFPE, SIGSYS};
  return !lets_all_pass_ && std::ranges::count(faults, signal) == 0 &&
         put_off_.must_wait(process, id) && signal_of(id).si_code != SI_TKILL &&
         (signal_set_of(id, "SigCgt") & signal_bit(signal)) != 0;
}

bool CallGate::take_report(int id, int wait_status) {
  const auto found = threads_.find(id);
  if (found == threads_.end()) return false;
  Thread& thread = found->second;
  const int signal = WSTOPSIG(wait_status);
  if (!WIFSTOPPED(wait_status)) {
    threads_.erase(found);
    put_off_.forget(id);
  } else if (wait_status >> 16 == PTRACE_EVENT_STOP) {
    on_stop(id, thread, signal);
  } else if (signal != call_stop_signal) {
    on_signal(id, thread, signal);
  } else if (call_stop_of(id).op == PTRACE_SYSCALL_INFO_EXIT) {
    on_call_exit(id, thread);
  } else {
    on_call_entry(id, thread);
  }
  return true;
}

void CallGate::take_pending_reports() {
  for (auto next = threads_.begin(); next != threads_.end();) {
    const int id = next++->first;
    if (int status = 0; waitpid(id, &status, __WALL | WNOHANG) == id) take_report(id, status);
  }
}

void CallGate::serve_for(Duration time) {
  for (const Instant end = Clock::now() + time; Clock::now() < end; take_pending_reports())
    std::this_thread::sleep_for(timeouts::stop_poll_interval_min);
}

void CallGate::repair_calls() {
  const auto is_due = [](const auto& entry) { return entry.second.stage == Stage::interrupted; };
  for (auto due = threads_.end();
       (due = std::ranges::find_if(threads_, is_due)) != threads_.end();) {
    const auto [id, thread] = *due;
    hand_over(id);
    if (!repair_(thread.process, id, Clock::now() - thread.called_at)) admit(thread.process, id);
  }
}

// After a signal such as SIGSTOP the thread rests until SIGCONT, and then stops once more.
void CallGate::on_stop(int id, Thread& thread, int signal) {
  if (signal != SIGTRAP) {
    thread.stage = Stage::running;
    std::ignore = trace(PTRACE_LISTEN, id);
  } else if (thread.stage == Stage::running) {
    thread.stage = Stage::interrupted;
  } else if (thread.stage == Stage::entering || lets_all_pass_) {
    start(id, thread);
  } else {
    thread.stage = Stage::held;
  }
}

void CallGate::on_call_entry(int id, Thread& thread) {
  const Registers registers = registers_of(id);
  SystemCall call = call_in(id, registers);
  if (call_stop_of(id).arch != AUDIT_ARCH_X86_64) call.number = UINT64_MAX;
  Process& process = processes_[thread.process];
  put_off_.send_if_unlocked(id);
  if (!passes(call)) {
    thread.stage = Stage::turned_away;
    rewind_call(id);
    return stop_again(id);
  }
  if (process.own_call == 0 &&
      ptrace(PTRACE_PEEKTEXT, id, registers.rip, 0L) == static_cast<long>(own_call_mark))
    process.own_call = registers.rip;
  thread.call = call.number;
  thread.called_at = Clock::now();
  const bool is_service = registers.rip == process.own_call && call.number == SYS_ppoll;
  is_service ? void(trace(PTRACE_CONT, id)) : follow_calls(id, thread);
}

// Even a signal that is ignored interrupts a traced thread's call.
void CallGate::on_call_exit(int id, Thread& thread) {
  if (call_stop_of(id).exit.rval == -EINTR && thread.call != SYS_rt_sigreturn)
    return stop_again(id);
  if (!try_exempting(id, thread)) follow_calls(id, thread);
}

void CallGate::on_signal(int id, Thread& thread, int signal) {
  if (thread.is_exempting && is_dispatch_stop(id, signal)) {
    rewind_call(id);
    return follow_calls(id, thread);
  }
  const Registers registers = registers_of(id);
  const std::uint64_t own_call = processes_[thread.process].own_call;
  const bool ends_call =
      static_cast<std::int64_t>(registers.orig_rax) >= 0 && registers.rip != own_call;
  const bool may_be_cut_short = ends_call && static_cast<std::int64_t>(registers.rax) > 0;
  if (may_be_cut_short && ignores(id, signal)) return stop_again(id);
  const bool is_put_off = !put_off_.has_come_back(id) && may_put_off(thread.process, id, signal) &&
                          put_off_.take(thread.process, id);
  if (is_put_off) put_off_.send_if_unlocked(id);
  follow_calls(id, thread, is_put_off ? 0 : signal);
}

void CallGate::follow_calls(int id, Thread& thread, long signal) {
  if (std::exchange(thread.is_exempting, false)) set_dispatch(id, {});
  std::ignore = trace(PTRACE_SYSCALL, id, 0L, signal);
}

bool CallGate::try_exempting(int id, Thread& thread) {
  const auto [own_call, may_exempt] = processes_[thread.process];
  std::uint64_t blocked = 0;
  if (own_call == 0 || !may_exempt || lets_all_pass_ || put_off_.has(id) ||
      !trace(PTRACE_GETSIGMASK, id, sizeof blocked, &blocked) ||
      (blocked & signal_bit(SIGSYS)) != 0)
    return false;
  thread.is_exempting = set_dispatch(id, {.is_on = 1, .exempt_start = own_call, .exempt_bytes = 1});
  return thread.is_exempting && trace(PTRACE_CONT, id);
}

void CallGate::let_all_pass() {
  lets_all_pass_ = true;
  for (auto& [id, thread] : threads_) {
    if (thread.stage == Stage::held) start(id, thread);
  }
}

}  // namespace ferry::image
