// A system call that is resumed with changed arguments runs on the trampoline. Programs may rely on
// a call preserving the registers of its arguments. So the trampoline restores them from this
// record on the stack.
#pragma once

#include "image/file_ids/guest_state.h"
#include "image/trace/tracee.h"

namespace ferry::image {

// What the kernel leaves as the result of a call that it means to restart.
constexpr std::int64_t restart_first = -512;
constexpr std::int64_t restart_unless_handled = -514;  // EINTR if a signal's handler runs first
constexpr std::int64_t restart_from_block = -516;      // needs state that stays in this kernel

// trace/trampoline_code.h depends on the offsets of the first eight fields.
struct Trampoline {
  std::uint64_t rdi, rsi, rdx, r10, rip;
  std::uint64_t bytes_done;  // added to the result
  std::uint64_t rsp, r8;
  std::uint64_t number;
  Duration deadline;
  timespec time_left;
};

// In the preloaded library if the process has it, and otherwise in the stub.
inline Address after_trampoline_call(const RemoteMemory& memory) {
  const Result<FileUsage> usage = memory.load<FileUsage>(guest_state_address);
  if (!usage || usage->mark != FileUsage::valid || usage->trampoline == 0)
    return stub::after_trampoline_call;
  return usage->trampoline + (stub::after_trampoline_call - stub::system_call);
}

inline bool on_trampoline(const RemoteMemory& memory, const Registers& registers) {
  return registers.rip == stub::after_trampoline_call ||
         registers.rip == after_trampoline_call(memory);
}

inline std::int64_t result_of(const Registers& registers) {
  return static_cast<std::int64_t>(registers.rax);
}

// Leaves the stack pointer at the Trampoline, with `spare_bytes` free after it.
inline Result<> take_trampoline(const RemoteMemory& memory, Registers& registers, Duration deadline,
                                std::size_t spare_bytes = 0) {
  constexpr std::size_t red_zone_bytes = 128;
  const Address address = registers.rsp - red_zone_bytes - spare_bytes - sizeof(Trampoline);
  FERRY_TRY(memory.store(
      address, Trampoline{registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.rip,
                          0, registers.rsp, registers.r8, registers.orig_rax, deadline}));
  registers.rsp = address;
  registers.rip = after_trampoline_call(memory);
  return {};
}

}  // namespace ferry::image
