// Stopping every thread of a running process, and letting them go again.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <thread>

#include "base/timeouts/image.h"
#include "image/proc.h"
#include "image/trace/call_gate.h"
#include "image/trace/control_messages.h"
#include "image/trace/signal_frames.h"
#include "image/trace/tracee.h"
#include "image/trace/vdso.h"

namespace ferry::image {
namespace {

// As ps shows it.
char state_of(int thread) {
  const std::string status = read_proc(thread, "status").value_or("");
  const std::string_view state = value_after(status, "State");
  return state.empty() ? 'X' : state.front();
}

bool has_ended(int thread) {
  const char state = state_of(thread);
  return state == 'Z' || state == 'X';
}

// A traced thread stops for each signal. Under a quick timer it would otherwise get nowhere.
void pass_on_signals(int thread, Duration time) {
  for (const Instant end = Clock::now() + time; Clock::now() < end;) {
    std::this_thread::sleep_for(timeouts::stop_poll_interval_min);
    siginfo_t next{};
    waitid(P_PID, thread, &next, WSTOPPED | WNOHANG | WNOWAIT | __WALL);
    if (next.si_code == CLD_TRAPPED && next.si_status < NSIG)
      std::ignore = trace(PTRACE_CONT, thread, 0L, long{next.si_status});
  }
}

Result<> wait_a_little(int thread, Instant began, bool should_run = false) {
  const Duration waited = Clock::now() - began;
  if (waited > timeouts::runnable_thread_stop) {
    return fail("thread {} got too little CPU time to stop within {} s", thread,
                timeouts::runnable_thread_stop / 1s);
  }
  if (waited > timeouts::blocked_thread_stop && state_of(thread) == 'D') {
    return fail("thread {} did not stop within {} s; it waits for a disk or a file server", thread,
                waited / 1s);
  }
  const Duration pause =
      std::clamp(waited / 16, timeouts::stop_poll_interval_min, timeouts::stop_poll_interval_max);
  if (const auto& gate = CallGate::of_this_thread()) {
    gate->serve_for(pause);
  } else if (should_run) {
    pass_on_signals(thread, pause);
  } else {
    std::this_thread::sleep_for(pause);
  }
  return {};
}

// What the thread waits for, if it sleeps in a call that cannot be resumed after a stop.
// A FUSE server would give its flush up, and close() cannot be made again. An io_uring's wait for
// several completions also ends when a timeout request expires, which it would miss while stopped.
std::optional<std::string_view> unbreakable_wait(int pid, int thread) {
  const std::string call = read_proc(thread, "syscall").value_or("");
  const auto words = words_of(call);
  if (words.size() < 4) return std::nullopt;
  const std::uint64_t number = leading_number(words[0]);
  const auto awaited = static_cast<std::uint32_t>(leading_number(words[3], 16));
  if (number == SYS_close && state_of(thread) == 'S')
    return "a disk or a file server to close a file";
  if (number == SYS_io_uring_enter && awaited > 1 && state_of(thread) == 'S')
    return "several completions of an io_uring";
  if ((number == SYS_io_getevents || number == SYS_io_pgetevents) &&
      leading_number(words[2], 16) > 1 && state_of(thread) == 'S')
    return "several completions of asynchronous I/O";
  if (could_lose_control_messages(pid, words))
    return "all bytes of a message on a Unix socket, and would lose its credentials or descriptors";
  return std::nullopt;
}

Result<> await_breakable_moment(int pid, int thread, Instant began) {
  while (const auto awaited = unbreakable_wait(pid, thread)) {
    if (Clock::now() - began > timeouts::blocked_thread_stop) {
      return fail("thread {} did not stop within {} s; it waits for {}", thread,
                  timeouts::blocked_thread_stop / 1s, *awaited);
    }
    FERRY_TRY(wait_a_little(thread, began));
  }
  return {};
}

// Whether a stop that was given up had yet to release the thread.
Result<bool> await_earlier_tracer(int thread, Instant began) {
  const auto is_held = [thread] {
    const std::string status = read_proc(thread, "status").value_or("");
    return read_proc(getpid(), fmt::format("task/{}/comm", value_after(status, "TracerPid")))
        .has_value();
  };
  if (!is_held()) return false;
  while (is_held()) FERRY_TRY(wait_a_little(thread, began));
  return true;
}

// The kernel keeps a fault's error code apart from its signal, where no other process can be given
// it.
bool has_pending_fault(int thread, std::uint64_t blocked_signals) {
  constexpr std::array faults{SIGSEGV, SIGBUS, SIGILL, SIGTRAP, SIGFPE, SIGSYS};
  siginfo_t signal{};
  for (__ptrace_peeksiginfo_args query{.nr = 1};
       ptrace(PTRACE_PEEKSIGINFO, thread, &query, &signal) == 1; ++query.off) {
    if (signal.si_code > 0 && std::ranges::count(faults, signal.si_signo) > 0 &&
        (blocked_signals & signal_bit(signal.si_signo)) == 0)
      return true;
  }
  return false;
}

bool is_about_to_take_shared_signal(int thread) {
  const std::string status = read_proc(thread, "status").value_or("");
  const auto set = [&](std::string_view label) {
    return leading_number(value_after(status, label), 16);
  };
  return (set("ShdPnd") & ~set("SigBlk")) != 0 &&
         value_after(status, "State").find_first_of("RD") == 0;
}

// The kernel gives a process's signal to its main thread, if that does not block it. But one that
// has come while all threads were stopped goes to the first that runs.
void await_shared_signals_taken(int main_thread) {
  const Instant began = Clock::now();
  while (is_about_to_take_shared_signal(main_thread) && wait_a_little(main_thread, began)) continue;
}

bool is_in_vdso(Address address, Range vdso) {
  return vdso.contains(address) ||
         Range{stub::parking, stub::end - stub::parking}.contains(address);
}

// Only a running handler has its signal blocked. This is quick, and a destination with another
// kernel looks further: see threads/vdso_handlers.h.
bool will_return_to_vdso(const RemoteMemory& memory, const Context& context, Range vdso) {
  constexpr std::size_t handler_stack_bytes_max = 32 * kibibyte;
  return context.blocked_signals != 0 &&
         has_signal_frame(memory, {context.registers.rsp, handler_stack_bytes_max},
                          [&](SignalFrame frame) {
                            return is_in_vdso(frame.interrupted_at, vdso) &&
                                   (context.blocked_signals & ~frame.blocked_signals) != 0;
                          });
}

}  // namespace

Result<> Tracee::stop(const BeforeRunning& before_running) {
  const Instant began = Clock::now();

  // A thread that still runs may start another.
  for (std::vector<int> fresh; !(fresh = FERRY_TRY(seize_new_threads(began))).empty();) {
    const Result<> stopped = await_stops(fresh, began);
    // It may just have executed a program.
    if (!threads_.empty()) memory_ = FERRY_TRY(RemoteMemory::open(pid_));
    FERRY_TRY(stopped);
    if (threads_.empty()) continue;
    const Range vdso = FERRY_TRY(first_vdso_range(pid_));
    for (const int thread : fresh) FERRY_TRY(leave_vdso(thread, vdso, began, before_running));
  }
  if (!threads_.contains(pid_)) return fail("its main thread has ended");
  options_ |= PTRACE_O_EXITKILL | PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK;
  unfiltered_.clear();
  for (const auto& [thread, context] : threads_)
    FERRY_TRY(trace(PTRACE_SETOPTIONS, thread, 0L, options_));
  return {};
}

void Tracee::note_awaited_message(int thread) {
  const std::string call = read_proc(thread, "syscall").value_or("");
  const auto words = words_of(call);
  if (words.size() < 4 || leading_number(words[0]) != SYS_recvmsg) return;
  const Address address = leading_number(words[2], 16);
  awaited_messages_[address] = memory_.load<msghdr>(address).value_or(msghdr{});
}

// The main thread comes last, since its signals go to the others once it has stopped.
Result<std::vector<int>> Tracee::seize_new_threads(Instant began) {
  std::vector<int> seized;
  std::vector<int> listed = FERRY_TRY(list_threads(pid_));
  std::ranges::stable_partition(listed, [this](int thread) { return thread != pid_; });
  for (const int thread : listed) {
    if (threads_.contains(thread)) continue;
    // Threads that are seized must be awaited first.
    if (seized.empty()) FERRY_TRY(await_breakable_moment(pid_, thread, began));
    if (!seized.empty() && unbreakable_wait(pid_, thread)) continue;
    if (const auto& gate = CallGate::of_this_thread(); gate && gate->has(thread)) {
      note_awaited_message(thread);
      gate->hand_over(thread);
      seized.push_back(thread);
    } else if (const auto attached = trace(PTRACE_SEIZE, thread, 0L, options_)) {
      note_awaited_message(thread);
      std::ignore = trace(PTRACE_INTERRUPT, thread);  // if it has just ended, waitpid says so
      seized.push_back(thread);
      // Otherwise retry in the next round, once the seized threads stop.
    } else if (seized.empty() && !has_ended(thread)) {
      if (FERRY_TRY(await_earlier_tracer(thread, began))) return seize_new_threads(began);
      return fail("{}; is a debugger attached, or kernel.yama.ptrace_scope 3?",
                  attached.error().message);
    }
  }
  return seized;
}

// Polls, because a thread in a call to a dead file server would never stop.
Result<> Tracee::await_stops(std::vector<int> interrupted, Instant began, int reporters) {
  const auto& gate = CallGate::of_this_thread();
  std::vector<int>& threads = late_threads_ = std::move(interrupted);
  while (!threads.empty()) {
    int status = 0;
    const int thread = waitpid(reporters, &status, __WALL | __WNOTHREAD | WNOHANG);
    if (thread < 0) return fail("the process has ended");
    if (gate && gate->take_report(thread, status)) continue;
    if (thread == 0) {
      FERRY_TRY(wait_a_little(threads.front(), began));
    } else if (WIFSTOPPED(status) && status >> 16 != PTRACE_EVENT_STOP) {
      // A signal came first. The thread takes it, and stops before it runs the handler.
      const long signal = gate ? gate->call_off(pid_, thread, status) : WSTOPSIG(status);
      std::ignore = trace(PTRACE_INTERRUPT, thread);
      std::ignore = trace(PTRACE_CONT, thread, 0L, signal);
    } else if (WIFSTOPPED(status)) {
      has_stop_signal_ |= WSTOPSIG(status) != SIGTRAP;
      if (FERRY_TRY(keep_stopped(thread))) std::erase(threads, thread);
    } else {
      std::erase(threads, thread);
    }
  }
  return {};
}

// False if it has to take a fault's signal first, for which it stops again.
Result<bool> Tracee::keep_stopped(int thread) {
  if (const auto& gate = CallGate::of_this_thread()) gate->undo_changes(thread);
  FERRY_TRY(read_context(thread));
  if (!has_pending_fault(thread, threads_[thread].blocked_signals)) return true;
  threads_.erase(thread);
  FERRY_TRY(trace(PTRACE_CONT, thread));
  return false;
}

Result<> Tracee::read_context(int thread) {
  Context context;
  FERRY_TRY(trace(PTRACE_GETREGS, thread, 0L, &context.registers));
  FERRY_TRY(trace(PTRACE_GETSIGMASK, thread, sizeof(std::uint64_t), &context.blocked_signals));
  threads_[thread] = context;
  return {};
}

Result<> Tracee::write_context(int thread) {
  const Context& context = threads_.at(thread);
  FERRY_TRY(trace(PTRACE_SETREGS, thread, 0L, &context.registers));
  return trace(PTRACE_SETSIGMASK, thread, sizeof(std::uint64_t), &context.blocked_signals);
}

// The kernel restarts a call only on its way out of a stop for a signal. So a thread that stands at
// the exit of a call of ferry's is first taken to such a stop.
Result<> Tracee::continue_traced(int thread, Instant began) {
  FERRY_TRY(write_context(thread));
  siginfo_t stop{};
  FERRY_TRY(trace(PTRACE_GETSIGINFO, thread, 0L, &stop));
  if (stop.si_code >> 8 != PTRACE_EVENT_STOP) {
    FERRY_TRY(trace(PTRACE_INTERRUPT, thread));
    FERRY_TRY(trace(PTRACE_CONT, thread));
    FERRY_TRY(await_stops({thread}, began));
  }
  threads_.erase(thread);
  return run_on(thread, PTRACE_CONT);
}

Result<> Tracee::run_on(int thread, int request) const {
  const auto& gate = CallGate::of_this_thread();
  if (!gate) return trace(request, thread);
  gate->admit(pid_, thread, has_stop_signal_);
  return {};
}

// A thread in the middle of reading the clock would mix two machines' times, or continue in the
// middle of another kernel's code.
Result<> Tracee::leave_vdso(int thread, Range vdso, Instant began,
                            const BeforeRunning& before_running) {
  while (threads_.contains(thread)) {
    const Context& context = threads_[thread];
    if (!is_in_vdso(context.registers.rip, vdso)) {
      if (!will_return_to_vdso(memory_, context, vdso)) break;
      if (Clock::now() - began > timeouts::blocked_thread_stop)
        return fail("thread {} stays in a signal handler that interrupted it reading the clock",
                    thread);
    }
    if (before_running) FERRY_TRY(before_running(thread));
    FERRY_TRY(continue_traced(thread, began));
    const Result<> waited = wait_a_little(thread, began, true);
    if (const auto& gate = CallGate::of_this_thread()) {
      gate->hand_over(thread);
    } else if (state_of(thread) != 't') {
      // One that has stopped by itself would keep the request, and obey it before it runs again.
      std::ignore = trace(PTRACE_INTERRUPT, thread);
    }
    FERRY_TRY(await_stops({thread}, began));
    FERRY_TRY(waited);
  }
  return {};
}

Result<> Tracee::restore_contexts() {
  for (const auto& [thread, context] : threads_) {
    if (restored_.contains(thread)) continue;
    FERRY_TRY(write_context(thread));
    restored_.insert(thread);
  }
  return {};
}

Result<std::uint64_t> Tracee::let_go_without_signals(int thread) {
  const std::uint64_t mask = std::exchange(threads_.at(thread).blocked_signals, UINT64_MAX);
  FERRY_TRY(write_context(thread));
  FERRY_TRY(trace(PTRACE_DETACH, thread));
  threads_.erase(thread);
  restored_.erase(thread);
  return mask;
}

Result<> Tracee::let_go() {
  FERRY_TRY(restore_contexts());
  // Errors are ignored, because the first thread that runs may end the whole process.
  if (threads_.erase(pid_) > 0 && run_on(pid_, PTRACE_DETACH) && !threads_.empty())
    await_shared_signals_taken(pid_);
  for (const auto& [thread, context] : threads_) std::ignore = run_on(thread, PTRACE_DETACH);
  threads_.clear();
  restored_.clear();
  return {};
}

}  // namespace ferry::image
