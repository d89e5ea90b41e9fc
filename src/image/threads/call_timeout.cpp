#include "image/threads/call_timeout.h"

#include <linux/futex.h>
#include <linux/io_uring.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>

#include "image/borrow.h"
#include "image/threads/clocks.h"

namespace ferry::image {
namespace {

// Not a timeout: a call that waits for longer is continued without a limit.
constexpr Duration as_good_as_for_ever = 24h * 365;

enum class TimeoutForm {
  milliseconds,
  timespec,
  updated_timespec,
  updated_timeval,
  of_socket,
  of_ring
};

struct Timeout {
  unsigned long long Registers::* argument;
  TimeoutForm form;
  unsigned long long Registers::* remainder =
      nullptr;  // where the kernel may have stored the remaining time

  bool is_copied() const { return form == TimeoutForm::timespec || form == TimeoutForm::of_ring; }
  bool updated_in_place() const {
    return form == TimeoutForm::updated_timespec || form == TimeoutForm::updated_timeval;
  }
};

bool has_relative_ring_timeout(std::uint64_t flags) {
  constexpr unsigned absolute = 1U << 5;  // older headers lack these
  constexpr unsigned registered = 1U << 6;
  return (flags & (IORING_ENTER_EXT_ARG | absolute | registered)) == IORING_ENTER_EXT_ARG;
}

bool sleeps_for_cpu_time(const Registers& registers) {
  return registers.orig_rax == SYS_clock_nanosleep && (registers.rsi & TIMER_ABSTIME) == 0 &&
         counts_cpu_time(static_cast<clockid_t>(registers.rdi));
}

std::optional<Timeout> relative_timeout_of(const Registers& registers) {
  switch (registers.orig_rax) {
    case SYS_poll:
      return Timeout{&Registers::rdx, TimeoutForm::milliseconds};
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return Timeout{&Registers::r10, TimeoutForm::milliseconds};
    case SYS_epoll_pwait2:
    case SYS_semtimedop:
      return Timeout{&Registers::r10, TimeoutForm::timespec};
    case SYS_rt_sigtimedwait:
      return Timeout{&Registers::rdx, TimeoutForm::timespec};
    case SYS_nanosleep:
      return Timeout{&Registers::rdi, TimeoutForm::timespec, &Registers::rsi};
    case SYS_clock_nanosleep:
      if ((registers.rsi & TIMER_ABSTIME) != 0 || sleeps_for_cpu_time(registers))
        return std::nullopt;
      return Timeout{&Registers::rdx, TimeoutForm::timespec, &Registers::r10};
    case SYS_futex:
      if ((static_cast<int>(registers.rsi) & FUTEX_CMD_MASK) != FUTEX_WAIT) return std::nullopt;
      return Timeout{&Registers::r10, TimeoutForm::timespec};
    case SYS_ppoll:
      return Timeout{&Registers::rdx, TimeoutForm::updated_timespec};
    case SYS_pselect6:
      return Timeout{&Registers::r8, TimeoutForm::updated_timespec};
    case SYS_select:
      return Timeout{&Registers::r8, TimeoutForm::updated_timeval};
    case SYS_recvfrom:
      return Timeout{&Registers::r10, TimeoutForm::of_socket};
    case SYS_recvmsg:
      return Timeout{&Registers::rdx, TimeoutForm::of_socket};
    case SYS_io_uring_enter:
      if (!has_relative_ring_timeout(registers.r10)) return std::nullopt;
      return Timeout{&Registers::r8, TimeoutForm::of_ring};
    default:
      return std::nullopt;
  }
}

template <class Time>
Result<Duration> load_duration(const RemoteMemory& memory, Address address) {
  if (address == 0) return as_good_as_for_ever;
  const Time time = FERRY_TRY(memory.load<Time>(address));
  return time.tv_sec < as_good_as_for_ever / 1s ? to_duration(time) : as_good_as_for_ever;
}

Result<Duration> receive_timeout(int pidfd, int number) {
  const Fd socket = FERRY_TRY(borrow(pidfd, number));
  timeval timeout{};
  socklen_t size = sizeof timeout;
  getsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, &size);
  const bool limited = to_duration(timeout) > 0s && timeout.tv_sec < as_good_as_for_ever / 1s;
  return limited ? to_duration(timeout) : as_good_as_for_ever;
}

Result<Duration> time_left(const RemoteMemory& memory, const Registers& registers,
                           const Timeout& timeout, Duration slept) {
  std::uint64_t argument = registers.*timeout.argument;
  if (timeout.form == TimeoutForm::of_ring)
    argument = FERRY_TRY(memory.load<io_uring_getevents_arg>(argument)).ts;
  if (timeout.form == TimeoutForm::updated_timeval) return load_duration<timeval>(memory, argument);
  if (timeout.form == TimeoutForm::updated_timespec)
    return load_duration<timespec>(memory, argument);
  if (timeout.remainder != nullptr && registers.*timeout.remainder != 0) {
    return load_duration<timespec>(memory, registers.*timeout.remainder);
  }
  const int milliseconds = static_cast<int>(argument);
  const Duration whole = timeout.form != TimeoutForm::milliseconds
                             ? FERRY_TRY(load_duration<timespec>(memory, argument))
                         : milliseconds < 0 ? as_good_as_for_ever
                                            : milliseconds * 1ms;
  // A sleep that is longer than the whole timeout belongs to an earlier call.
  return whole < as_good_as_for_ever && slept < whole ? whole - slept : whole;
}

// The program's own arguments stay unchanged. Their copy is in the Trampoline.
Result<> set_ring_timeout(const RemoteMemory& memory, Registers& registers, Duration left) {
  auto arguments = FERRY_TRY(memory.load<io_uring_getevents_arg>(registers.r8));
  arguments.ts = registers.rbx + offsetof(Trampoline, time_left);
  registers.r8 = registers.rbx + offsetof(Trampoline, arguments);
  FERRY_TRY(memory.store(registers.r8, arguments));
  return memory.store(arguments.ts, to_timespec(left));
}

// No CPU time passes in a freeze. The sleep goes on from its remainder, which it gets if it has
// none.
Result<> continue_from_remainder(const StoppedCall& call) {
  Registers& registers = call.registers;
  const auto whole = FERRY_TRY(call.memory.load<timespec>(registers.rdx));
  FERRY_TRY(
      call.trampolines.enter(registers, [&](Trampoline& record) { record.time_left = whole; }));
  if (registers.r10 == 0) registers.r10 = registers.rbx + offsetof(Trampoline, time_left);
  registers.rdx = registers.r10;
  return {};
}

}  // namespace

Result<std::optional<Duration>> fix_deadline(const StoppedCall& call, const Stop& stop) {
  const auto& [memory, pidfd, registers, trampolines] = call;
  if (sleeps_for_cpu_time(registers)) FERRY_TRY(continue_from_remainder(call));
  const std::optional<Timeout> timeout = relative_timeout_of(registers);
  if (!timeout) return std::nullopt;
  if (on_trampoline(memory, registers)) {
    const Duration deadline = FERRY_TRY(memory.load<Trampoline>(registers.rbx)).deadline;
    if (deadline != Duration::max()) return deadline;
  }
  const Duration left = FERRY_TRY(timeout->form == TimeoutForm::of_socket
                                      ? receive_timeout(pidfd, static_cast<int>(registers.rdi))
                                      : time_left(memory, registers, *timeout, stop.slept));
  if (left == as_good_as_for_ever) return std::nullopt;
  const auto note = [&](Trampoline& record) { record.deadline = stop.now + left; };
  if (!timeout->updated_in_place()) FERRY_TRY(trampolines.enter(registers, note));
  return stop.now + left;
}

bool has_hidden_deadline(const Registers& registers) {
  const std::optional<Timeout> timeout = relative_timeout_of(registers);
  if (!timeout) return false;
  const std::uint64_t argument = registers.*timeout->argument;
  return timeout->form == TimeoutForm::milliseconds ? static_cast<int>(argument) > 0
                                                    : timeout->is_copied() && argument != 0;
}

Result<> set_time_left(const RemoteMemory& memory, Registers& registers, Duration left) {
  const std::optional<Timeout> timeout = relative_timeout_of(registers);
  if (!timeout) return fail("the image gives a timeout to a call that takes none");
  auto& argument = registers.*timeout->argument;
  left = std::max(left, Duration::zero());
  switch (timeout->form) {
    case TimeoutForm::milliseconds:
      argument = std::chrono::ceil<std::chrono::milliseconds>(left).count();
      return {};
    case TimeoutForm::of_socket:  // the timeout is the socket's, so it applies whole or not at all
      if (left == 0s) argument |= MSG_DONTWAIT;
      return {};
    case TimeoutForm::updated_timeval:
      return memory.store(argument, to_timeval(left));
    case TimeoutForm::of_ring:
      return set_ring_timeout(memory, registers, left);
    case TimeoutForm::timespec:
      argument = registers.rbx + offsetof(Trampoline, time_left);
      break;
    case TimeoutForm::updated_timespec:
      break;
  }
  return memory.store(argument, to_timespec(left));
}

}  // namespace ferry::image
