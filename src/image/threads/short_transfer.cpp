#include "image/threads/short_transfer.h"

#include <sys/socket.h>
#include <sys/syscall.h>

#include "image/threads/detour.h"

namespace ferry::image {
namespace {

Result<> count_done(const RemoteMemory& memory, Registers& registers) {
  Detour detour = FERRY_TRY(memory.load<Detour>(registers.rsp));
  detour.bytes_done += std::exchange(registers.rax, restart_unless_handled);
  return memory.store(registers.rsp, detour);
}

Result<> continue_buffer(const RemoteMemory& memory, Registers& registers) {
  if (registers.rax >= registers.rdx) return {};
  if (!on_detour(registers)) FERRY_TRY(take_detour(memory, registers, Duration::max()));
  registers.rsi += registers.rax;
  registers.rdx -= registers.rax;
  return count_done(memory, registers);
}

// The program's own list of buffers stays as it is.
Result<> continue_vector(const RemoteMemory& memory, Registers& registers) {
  std::vector<Range> rest(registers.rdx);
  FERRY_TRY(memory.read(registers.rsi, std::as_writable_bytes(std::span(rest))));
  std::uint64_t done = registers.rax;
  for (Range& buffer : rest) {
    const std::uint64_t part = std::min(done, buffer.size);
    buffer = {buffer.start + part, buffer.size - part};
    done -= part;
  }
  std::erase_if(rest, [](const Range& buffer) { return buffer.size == 0; });
  if (rest.empty()) return {};
  const ByteView list = std::as_bytes(std::span(rest));
  if (!on_detour(registers))
    FERRY_TRY(take_detour(memory, registers, Duration::max(), list.size()));
  FERRY_TRY(memory.write(registers.rsp + sizeof(Detour), list));
  registers.rsi = registers.rsp + sizeof(Detour);
  registers.rdx = rest.size();
  return count_done(memory, registers);
}

}  // namespace

Result<> continue_transfer(const RemoteMemory& memory, Registers& registers) {
  if (result_of(registers) <= 0) return {};
  const bool waits_for_all = (registers.r10 & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL;
  switch (registers.orig_rax) {
    case SYS_write:
    case SYS_sendto:
      return continue_buffer(memory, registers);
    case SYS_recvfrom:
      return waits_for_all ? continue_buffer(memory, registers) : Result<>();
    case SYS_writev:
      return continue_vector(memory, registers);
    default:
      return {};
  }
}

}  // namespace ferry::image
