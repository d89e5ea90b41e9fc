// A process whose threads are all held by ptrace. Only for use on a Tracer's thread. If that thread
// ends first, the process is killed: a copy that was not let go on purpose must never run.
#pragma once

#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/user.h>

#include <array>
#include <csignal>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/time.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {

using Registers = user_regs_struct;

// The state with which a thread continues when it is let go.
struct Context {
  Registers registers{};
  std::uint64_t blocked_signals = 0;
};

constexpr std::uint64_t signal_bit(int number) {
  return std::uint64_t{1} << (number - 1);
}

// ptrace(2), with its arguments made uniform.
template <class First = long, class Second = long>
Result<> trace(int request, int thread, First address = 0, Second data = 0) {
  if (ptrace(static_cast<__ptrace_request>(request), thread, address, data) >= 0) return {};
  if (errno == ESRCH) return fail("the process has ended");
  return fail_errno("cannot control thread {} (ptrace request {:#x})", thread, request);
}

class Tracee {
 public:
  Tracee(int pid, RemoteMemory memory) : pid_(pid), memory_(std::move(memory)) {}

  // Gets a thread that has to run a little further, and may change its context first.
  using BeforeRunning = std::function<Result<>(int thread)>;

  // let_go() must follow even after a failure, for the threads that did stop.
  Result<> stop(const BeforeRunning& before_running = {});
  Result<> let_go();

  // Lets one thread run, until the next stop(). Returns the signals that it had blocked before.
  Result<std::uint64_t> let_go_without_signals(int thread);

  // After a failure of stop(): the threads that it has interrupted, and that have yet to stop.
  const std::vector<int>& late_threads() const { return late_threads_; }
  Result<> await_late_stop(int thread) { return await_stops({thread}, Clock::now(), thread); }

  // Gives each thread its context, as let_go() would. After this threads() must not
  // change, and let_go() only has to detach the threads that have made no further calls.
  Result<> restore_contexts();

  int pid() const { return pid_; }
  const RemoteMemory& memory() const { return memory_; }

  // The argument of a recvmsg in which stop() has found a thread asleep, as it was then. The kernel
  // overwrites msg_controllen when the call returns. All zero for any other address.
  msghdr awaited_message(Address address) const {
    return awaited_messages_.contains(address) ? awaited_messages_.at(address) : msghdr{};
  }

  // By the host's thread ids.
  std::map<int, Context>& threads() { return threads_; }

  // From now on, no thread makes a call for ferry under a seccomp filter that this process lacks.
  void inherit_filters_from(int pid);

  // Maps the stub, unless an earlier move has.
  Result<> plant_stub();

  // Private and writable. Like plant_stub(), these need only one thread that has stopped.
  Result<> map_memory(Range range);
  Result<> unmap_memory(Range range);

  // Has a thread work through the stub's table. Returns the address of the entry where it stopped.
  Result<Address> run_calls(int thread, Address start = stub::run_calls);

  // Threads that those calls have made, in order.
  std::vector<int> take_new_threads() { return std::exchange(new_threads_, {}); }

  // Has new threads call the function at `entry`, each on its share of `stacks`, and waits until
  // all have exited. They take no signal of the program's.
  Result<> run_until_exit(std::span<const int> new_threads, Address entry, Address argument,
                          Range stacks);

  // Whether a signal such as SIGSTOP has stopped it, or will when it is let go.
  bool has_stop_signal() const { return has_stop_signal_; }

  // These three are for a restore target that has the stub. `child_pid` is a fork of it.
  Result<Tracee> split_off(int child_pid);
  // It stops before the program's first instruction. `words` is argv and envp.
  Result<> execute(Address path, Address words);
  // Leaves a zombie. Its action for a signal in `wait_status` must be the default one.
  Result<> end_with(int wait_status);

 private:
  Result<std::vector<int>> seize_new_threads(Instant began);
  void note_awaited_message(int thread);
  Result<> await_stops(std::vector<int> interrupted, Instant began, int reporters = -1);
  Result<> leave_vdso(int thread, Range vdso, Instant began, const BeforeRunning& before_running);
  Result<bool> keep_stopped(int thread);
  Result<> continue_traced(int thread, Instant began);
  Result<> run_on(int thread, int request) const;  // behind the gate, if that is closed
  Result<> read_context(int thread);
  Result<> write_context(int thread);
  Result<> resume(int thread, int request, int awaited_signal, long delivered_signal = 0);
  Result<int> await_report(int thread);
  Result<> suspend_own_filter(int thread);
  Result<> adopt_new_thread(int parent);
  Result<> await_exit(int thread);
  Result<> take_over(int thread, Registers registers, std::uint64_t blocked_signals);
  Result<Address> finish_calls_without_signal(int thread, Registers registers);

  Result<std::uint64_t> call_directly(long number, std::array<std::uint64_t, 6> arguments);
  Result<> map_directly(Range range, int protection);

  int pid_;
  RemoteMemory memory_;
  std::map<int, Context> threads_;
  std::set<int> restored_;  // threads whose registers and mask are those in threads_
  std::vector<int> new_threads_;
  std::vector<int> late_threads_;
  std::map<Address, msghdr> awaited_messages_;
  long options_ = PTRACE_O_TRACESYSGOOD;
  std::optional<std::uint64_t> inherited_filters_;
  std::set<int> unfiltered_;  // threads that have no filter of their own, or a suspended one
  bool has_stop_signal_ = false;
};

}  // namespace ferry::image
