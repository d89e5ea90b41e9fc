#include "image/threads/interrupted_call.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "image/proc.h"
#include "image/threads/ring_wait.h"
#include "image/threads/short_transfer.h"

namespace ferry::image {
namespace {

constexpr std::uint16_t system_call_instruction = 0x050f;

constexpr std::array calls_with_signal_mask{SYS_ppoll,         SYS_pselect6,      SYS_epoll_pwait,
                                            SYS_epoll_pwait2,  SYS_rt_sigsuspend, SYS_io_pgetevents,
                                            SYS_io_uring_enter};

// As signal(7) lists them: any handler ends the first, and none the second.
constexpr std::array calls_never_restarted{
    SYS_pause,           SYS_rt_sigsuspend, SYS_rt_sigtimedwait, SYS_poll,        SYS_ppoll,
    SYS_select,          SYS_pselect6,      SYS_epoll_wait,      SYS_epoll_pwait, SYS_epoll_pwait2,
    SYS_msgrcv,          SYS_msgsnd,        SYS_semop,           SYS_semtimedop,  SYS_nanosleep,
    SYS_clock_nanosleep, SYS_io_getevents,  SYS_io_pgetevents};
constexpr std::array calls_always_restarted{SYS_fork,   SYS_vfork,  SYS_clone,
                                            SYS_clone3, SYS_execve, SYS_execveat};

bool is_among(std::span<const int> numbers, std::uint64_t number) {
  return std::ranges::count(numbers, static_cast<int>(number)) > 0;
}

// After SIGSTOP and SIGCONT a sleep goes on as restart_syscall, and its own number is lost. The
// arguments are still there, and the C library loads the number shortly before the call.
Result<std::uint64_t> recover_number(const RemoteMemory& memory, const Registers& registers) {
  if (on_trampoline(memory, registers))
    return FERRY_TRY(memory.load<Trampoline>(registers.rbx)).number;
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

bool waits_for_inheriting_lock(const Registers& registers) {
  constexpr std::array commands{FUTEX_LOCK_PI, FUTEX_LOCK_PI2, FUTEX_WAIT_REQUEUE_PI};
  return registers.orig_rax == SYS_futex && is_among(commands, registers.rsi & FUTEX_CMD_MASK);
}

std::int64_t restart_code_of(const RemoteMemory& memory, const Registers& registers) {
  if (registers.orig_rax == SYS_restart_syscall) return restart_from_block;
  if (is_among(calls_never_restarted, registers.orig_rax) || on_trampoline(memory, registers))
    return restart_unless_handled;
  if (is_among(calls_always_restarted, registers.orig_rax) || waits_for_inheriting_lock(registers))
    return restart_always;
  return restart_if_asked;
}

// Puts the thread back into its call, so that a signal which comes in the freeze still ends that.
void undo_restart(const RemoteMemory& memory, Registers& registers) {
  registers.rip += sizeof system_call_instruction;
  registers.orig_rax = registers.rax;
  registers.rax = restart_code_of(memory, registers);
}

// restart_syscall is not valid on another kernel.
Result<> make_restartable(const RemoteMemory& memory, Registers& registers) {
  if (registers.orig_rax == SYS_restart_syscall)
    registers.orig_rax = FERRY_TRY(recover_number(memory, registers));
  if (result_of(registers) == -EINTR || result_of(registers) == restart_from_block)
    registers.rax = restart_unless_handled;
  return {};
}

// ptrace tells the mask from before the call, and /proc the call's own. Outside the call, the
// thread blocks the signals of both until the call has returned.
Result<> keep_signal_mask(const StoppedCall& call, int thread, std::uint64_t& blocked_signals) {
  if (!is_among(calls_with_signal_mask, call.registers.orig_rax)) return {};
  const std::string status = FERRY_TRY(read_proc(thread, "status"));
  const std::uint64_t both = blocked_signals | leading_number(value_after(status, "SigBlk"), 16);
  if (both == blocked_signals) return {};
  return call.trampolines.enter(call.registers, [&](Trampoline& record) {
    record.restores_signal_mask = 1;
    record.signal_mask = std::exchange(blocked_signals, both);
  });
}

}  // namespace

// The instruction leaves the address after it in %rcx. The kernel keeps orig_rax until the thread
// is back in the program's code, also once it has rewound the thread or has set up a handler.
CallState call_state(const RemoteMemory& memory, const Registers& registers) {
  const bool has_entered = static_cast<std::int64_t>(registers.orig_rax) >= 0;
  if (registers.rcx == registers.rip + sizeof system_call_instruction &&
      memory.load<std::uint16_t>(registers.rip) == system_call_instruction &&
      (has_entered || registers.rax == SYS_restart_syscall ||
       registers.rcx == after_trampoline_call(memory)))
    return CallState::rewound;
  if (!has_entered || registers.rcx != registers.rip) return CallState::outside;
  // Some calls fail at any stop of the thread, even if no handler runs, and on FUSE all may.
  // close() has released its descriptor by then.
  const std::int64_t result = result_of(registers);
  const bool is_interrupted = (result <= restart_if_asked && result >= restart_from_block) ||
                              (result == -EINTR && registers.orig_rax != SYS_close);
  return is_interrupted ? CallState::interrupted : CallState::returning;
}

Result<std::optional<Duration>> suspend_call(const StoppedCall& call, int thread,
                                             std::uint64_t& blocked_signals, const Stop& stop) {
  const auto state = [&] { return call_state(call.memory, call.registers); };
  if (state() == CallState::rewound) undo_restart(call.memory, call.registers);
  if (state() == CallState::returning) {
    FERRY_TRY(continue_transfer(call));
    FERRY_TRY(continue_ring_wait(call));
  }
  if (state() != CallState::interrupted) return std::nullopt;
  FERRY_TRY(make_restartable(call.memory, call.registers));
  FERRY_TRY(keep_signal_mask(call, thread, blocked_signals));
  return fix_deadline(call, stop);
}

}  // namespace ferry::image
