#include "image/threads/interrupted_call.h"

#include <linux/futex.h>
#include <linux/io_uring.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "image/borrow.h"
#include "image/threads/clocks.h"
#include "image/threads/ring_wait.h"
#include "image/threads/short_transfer.h"
#include "image/threads/trampoline.h"

namespace ferry::image {
namespace {

// Not a timeout: a call that waits for longer is continued without a limit.
constexpr Duration as_good_as_for_ever = 24h * 365;

enum class Form { milliseconds, timespec, updated_timespec, updated_timeval, of_socket, of_ring };

struct Timeout {
  unsigned long long Registers::* argument;
  Form form;
  unsigned long long Registers::* remainder =
      nullptr;  // where the kernel may have stored the remaining time

  bool is_copied() const { return form == Form::timespec || form == Form::of_ring; }
  bool updated_in_place() const {
    return form == Form::updated_timespec || form == Form::updated_timeval;
  }
};

bool has_relative_ring_timeout(std::uint64_t flags) {
  constexpr unsigned absolute = 1U << 5;  // older headers lack these
  constexpr unsigned registered = 1U << 6;
  return (flags & (IORING_ENTER_EXT_ARG | absolute | registered)) == IORING_ENTER_EXT_ARG;
}

std::optional<Timeout> relative_timeout_of(const Registers& registers) {
  switch (registers.orig_rax) {
    case SYS_poll:
      return Timeout{&Registers::rdx, Form::milliseconds};
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return Timeout{&Registers::r10, Form::milliseconds};
    case SYS_epoll_pwait2:
    case SYS_semtimedop:
      return Timeout{&Registers::r10, Form::timespec};
    case SYS_rt_sigtimedwait:
      return Timeout{&Registers::rdx, Form::timespec};
    case SYS_nanosleep:
      return Timeout{&Registers::rdi, Form::timespec, &Registers::rsi};
    case SYS_clock_nanosleep:
      if ((registers.rsi & TIMER_ABSTIME) != 0) return std::nullopt;
      return Timeout{&Registers::rdx, Form::timespec, &Registers::r10};
    case SYS_futex:
      if ((static_cast<int>(registers.rsi) & FUTEX_CMD_MASK) != FUTEX_WAIT) return std::nullopt;
      return Timeout{&Registers::r10, Form::timespec};
    case SYS_ppoll:
      return Timeout{&Registers::rdx, Form::updated_timespec};
    case SYS_pselect6:
      return Timeout{&Registers::r8, Form::updated_timespec};
    case SYS_select:
      return Timeout{&Registers::r8, Form::updated_timeval};
    case SYS_recvfrom:
      return Timeout{&Registers::r10, Form::of_socket};
    case SYS_io_uring_enter:
      if (!has_relative_ring_timeout(registers.r10)) return std::nullopt;
      return Timeout{&Registers::r8, Form::of_ring};
    default:
      return std::nullopt;
  }
}

bool in_call(const Registers& registers) {
  return static_cast<std::int64_t>(registers.orig_rax) >= 0;
}

// After SIGSTOP and SIGCONT a sleep goes on as restart_syscall, and its own number is lost. The
// arguments are still there, and the C library loads the number shortly before the call.
Result<std::uint64_t> recover_number(const RemoteMemory& memory, const Registers& registers) {
  if (on_trampoline(memory, registers))
    return FERRY_TRY(memory.load<Trampoline>(registers.rsp)).number;
  using Code = std::array<char, 7>;  // mov $NUMBER, %eax; syscall
  const Code code = FERRY_TRY(memory.load<Code>(registers.rip - sizeof(Code)));
  for (const int number : {SYS_poll, SYS_nanosleep, SYS_clock_nanosleep, SYS_futex}) {
    if (code == Code{'\xb8', static_cast<char>(number), 0, 0, 0, '\x0f', '\x05'}) return number;
  }
  const auto is_pointer = [](std::uint64_t value) { return value > 0xffff && value >> 47 == 0; };
  const int command =
      static_cast<int>(registers.rsi) & ~(FUTEX_PRIVATE_FLAG | FUTEX_CLOCK_REALTIME);
  if (registers.rdi <= CLOCK_TAI && registers.rsi == 0 && is_pointer(registers.rdx)) {
    return SYS_clock_nanosleep;
  }
  if ((command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET) && is_pointer(registers.r10)) {
    return SYS_futex;
  }
  if (registers.rsi <= 0xffff) return SYS_poll;
  return fail("a thread was stopped and continued in a sleep that cannot be told; try again later");
}

// A thread that was just continued may be about to call restart_syscall, which is not valid on
// another kernel. This puts the thread back to where it was stopped.
Result<> undo_restart(const RemoteMemory& memory, Registers& registers) {
  constexpr std::uint16_t system_call_instruction = 0x050f;
  if (registers.rax != SYS_restart_syscall) return {};
  if (FERRY_TRY(memory.load<std::uint16_t>(registers.rip)) != system_call_instruction) return {};
  registers.rip += sizeof system_call_instruction;
  registers.orig_rax = SYS_restart_syscall;
  registers.rax = restart_from_block;
  return {};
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
  if (timeout.form == Form::of_ring)
    argument = FERRY_TRY(memory.load<io_uring_getevents_arg>(argument)).ts;
  if (timeout.form == Form::updated_timeval) return load_duration<timeval>(memory, argument);
  if (timeout.form == Form::updated_timespec) return load_duration<timespec>(memory, argument);
  if (timeout.remainder != nullptr && registers.*timeout.remainder != 0) {
    return load_duration<timespec>(memory, registers.*timeout.remainder);
  }
  const int milliseconds = static_cast<int>(argument);
  const Duration whole = timeout.form != Form::milliseconds
                             ? FERRY_TRY(load_duration<timespec>(memory, argument))
                         : milliseconds < 0 ? as_good_as_for_ever
                                            : milliseconds * 1ms;
  // A sleep that is longer than the whole timeout belongs to an earlier call.
  return whole < as_good_as_for_ever && slept < whole ? whole - slept : whole;
}

// The program's own arguments stay unchanged. Their copy comes after the Trampoline.
Result<> set_ring_timeout(const RemoteMemory& memory, Registers& registers, Duration left) {
  auto arguments = FERRY_TRY(memory.load<io_uring_getevents_arg>(registers.r8));
  arguments.ts = registers.rsp + offsetof(Trampoline, time_left);
  registers.r8 = registers.rsp + sizeof(Trampoline);
  FERRY_TRY(memory.store(registers.r8, arguments));
  return memory.store(arguments.ts, to_timespec(left));
}

Result<std::optional<Duration>> prepare_restart(const RemoteMemory& memory, Registers& registers,
                                                const Stop& stop) {
  if (result_of(registers) > restart_first || result_of(registers) < restart_from_block)
    return std::nullopt;
  if (registers.orig_rax == SYS_restart_syscall) {
    registers.orig_rax = FERRY_TRY(recover_number(memory, registers));
  }
  if (result_of(registers) == restart_from_block) registers.rax = restart_unless_handled;
  const std::optional<Timeout> timeout = relative_timeout_of(registers);
  if (!timeout) return std::nullopt;
  if (on_trampoline(memory, registers)) {
    const Duration deadline = FERRY_TRY(memory.load<Trampoline>(registers.rsp)).deadline;
    return deadline == Duration::max() ? std::nullopt : std::optional(deadline);
  }
  const Duration left = FERRY_TRY(timeout->form == Form::of_socket
                                      ? receive_timeout(stop.pidfd, static_cast<int>(registers.rdi))
                                      : time_left(memory, registers, *timeout, stop.slept));
  if (left == as_good_as_for_ever) return std::nullopt;
  if (!timeout->updated_in_place())
    FERRY_TRY(take_trampoline(memory, registers, stop.now + left, sizeof(io_uring_getevents_arg)));
  return stop.now + left;
}

}  // namespace

// Some calls fail at any stop of the thread, even if no handler runs, and on FUSE all may. close()
// has released its descriptor by then.
void hide_interruption(Registers& registers) {
  if (in_call(registers) && result_of(registers) == -EINTR && registers.orig_rax != SYS_close)
    registers.rax = restart_unless_handled;
}

Result<std::optional<Duration>> suspend_call(const RemoteMemory& memory, Registers& registers,
                                             const Stop& stop) {
  FERRY_TRY(undo_restart(memory, registers));
  if (!in_call(registers)) return std::nullopt;
  FERRY_TRY(continue_transfer(memory, registers));
  const std::uint64_t submitted = may_have_left_ring_wait(memory, registers)
                                      ? std::exchange(registers.rax, restart_unless_handled)
                                      : 0;
  const std::optional<Duration> deadline = FERRY_TRY(prepare_restart(memory, registers, stop));
  if (submitted > 0) FERRY_TRY(skip_submission(memory, registers, submitted));
  return deadline;
}

bool has_hidden_deadline(const Registers& registers) {
  const std::optional<Timeout> timeout = relative_timeout_of(registers);
  if (!timeout) return false;
  const std::uint64_t argument = registers.*timeout->argument;
  return timeout->form == Form::milliseconds ? static_cast<int>(argument) > 0
                                             : timeout->is_copied() && argument != 0;
}

Result<> set_time_left(const RemoteMemory& memory, Registers& registers, Duration left) {
  const std::optional<Timeout> timeout = relative_timeout_of(registers);
  if (!timeout) return fail("the image gives a timeout to a call that takes none");
  auto& argument = registers.*timeout->argument;
  left = std::max(left, Duration::zero());
  switch (timeout->form) {
    case Form::milliseconds:
      argument = std::chrono::ceil<std::chrono::milliseconds>(left).count();
      return {};
    case Form::of_socket:  // the timeout is the socket's, so it applies whole or not at all
      if (left == 0s) argument |= MSG_DONTWAIT;
      return {};
    case Form::updated_timeval:
      return memory.store(argument, to_timeval(left));
    case Form::of_ring:
      return set_ring_timeout(memory, registers, left);
    case Form::timespec:
      argument = registers.rsp + offsetof(Trampoline, time_left);
      break;
    case Form::updated_timespec:
      break;
  }
  return memory.store(argument, to_timespec(left));
}

}  // namespace ferry::image
