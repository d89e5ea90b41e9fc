#include "image/threads/ring_wait.h"

#include <linux/io_uring.h>
#include <sys/syscall.h>

#include "image/proc.h"

namespace ferry::image {
namespace {

// A timeout request ends the wait, however few completions there are.
bool has_expired_timeout(int pid, int ring) {
  const std::string info = read_proc(pid, fmt::format("fdinfo/{}", ring)).value_or("");
  return info.find(fmt::format("res:{},", -ETIME)) != info.npos;
}

// The kernel waits only if it has submitted all that it was asked to.
bool may_have_left_ring_wait(const RemoteMemory& memory, const Registers& registers) {
  const auto to_submit = static_cast<std::uint32_t>(registers.rsi);
  const auto awaited = static_cast<std::uint32_t>(registers.rdx);
  return registers.orig_rax == SYS_io_uring_enter && registers.rax == to_submit &&
         (registers.r10 & IORING_ENTER_GETEVENTS) != 0 && awaited > (to_submit == 0 ? 1U : 0U) &&
         !has_expired_timeout(memory.pid(), static_cast<int>(registers.rdi));
}

}  // namespace

Result<> continue_ring_wait(const StoppedCall& call) {
  Registers& registers = call.registers;
  if (!may_have_left_ring_wait(call.memory, registers)) return {};
  return call.trampolines.enter(registers, [&](Trampoline& record) {
    record.done += std::exchange(registers.rax, restart_unless_handled);
    registers.rsi = 0;
  });
}

}  // namespace ferry::image
