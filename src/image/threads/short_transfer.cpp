#include "image/threads/short_transfer.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "image/proc.h"
#include "image/threads/trampoline.h"

namespace ferry::image {
namespace {

using Register = unsigned long long Registers::*;

// The kernel transfers no more in one call.
constexpr std::uint64_t call_bytes_max = 0x7fff'f000;

Result<> count_done(const RemoteMemory& memory, Registers& registers) {
  Trampoline trampoline = FERRY_TRY(memory.load<Trampoline>(registers.rsp));
  trampoline.bytes_done += std::exchange(registers.rax, restart_unless_handled);
  return memory.store(registers.rsp, trampoline);
}

// `buffer` is null for a copy between descriptors, whose offsets the kernel has advanced.
Result<> continue_count(const RemoteMemory& memory, Registers& registers, Register count,
                        Register buffer) {
  const std::uint64_t wanted = std::min<std::uint64_t>(registers.*count, call_bytes_max);
  if (registers.rax >= wanted) return {};
  if (!on_trampoline(memory, registers))
    FERRY_TRY(take_trampoline(memory, registers, Duration::max()));
  if (buffer != nullptr) registers.*buffer += registers.rax;
  registers.*count = wanted - registers.rax;
  return count_done(memory, registers);
}

Result<> continue_buffer(const RemoteMemory& memory, Registers& registers) {
  return continue_count(memory, registers, &Registers::rdx, &Registers::rsi);
}

// What is left of a list of buffers.
Result<std::vector<Range>> read_rest(const RemoteMemory& memory, Address list, std::size_t count,
                                     std::uint64_t done) {
  std::vector<Range> rest(count);
  FERRY_TRY(memory.read(list, std::as_writable_bytes(std::span(rest))));
  for (Range& buffer : rest) {
    const std::uint64_t part = std::min(done, buffer.size);
    buffer = {buffer.start + part, buffer.size - part};
    done -= part;
  }
  std::erase_if(rest, [](const Range& buffer) { return buffer.size == 0; });
  return rest;
}

// The program's own arguments stay unchanged. After the Trampoline come a msghdr, for the calls
// that take one, and then the list. Returns the list's address.
Result<Address> place_rest(const RemoteMemory& memory, Registers& registers,
                           std::span<const Range> rest) {
  if (!on_trampoline(memory, registers))
    FERRY_TRY(
        take_trampoline(memory, registers, Duration::max(), sizeof(msghdr) + rest.size_bytes()));
  const Address list = registers.rsp + sizeof(Trampoline) + sizeof(msghdr);
  FERRY_TRY(memory.write(list, std::as_bytes(rest)));
  return list;
}

Result<> continue_vector(const RemoteMemory& memory, Registers& registers) {
  const auto rest = FERRY_TRY(read_rest(memory, registers.rsi, registers.rdx, registers.rax));
  if (rest.empty()) return {};
  registers.rsi = FERRY_TRY(place_rest(memory, registers, rest));
  registers.rdx = rest.size();
  return count_done(memory, registers);
}

// The address and the control messages were sent with the first byte. A receive that has taken
// descriptors would have ended there anyway.
Result<> continue_message(const RemoteMemory& memory, Registers& registers) {
  const auto message = FERRY_TRY(memory.load<msghdr>(registers.rsi));
  if (registers.orig_rax == SYS_recvmsg && message.msg_controllen > 0) return {};
  const auto rest = FERRY_TRY(read_rest(memory, reinterpret_cast<Address>(message.msg_iov),
                                        message.msg_iovlen, registers.rax));
  if (rest.empty()) return {};
  const Address list = FERRY_TRY(place_rest(memory, registers, rest));
  registers.rsi = list - sizeof(msghdr);
  FERRY_TRY(memory.store(
      registers.rsi, msghdr{.msg_iov = reinterpret_cast<iovec*>(list), .msg_iovlen = rest.size()}));
  return count_done(memory, registers);
}

// Asks no file server, which may hang: closing a borrowed descriptor would. All zeros if the
// descriptor has been closed, and of a pipe.
struct statx status_of(int pid, std::uint64_t number) {
  const std::string link = proc_path(pid, fmt::format("fd/{}", static_cast<int>(number)));
  const std::string name = read_link(link).value_or("");
  struct statx status{};
  if (name.starts_with("socket:")) status.stx_mode = S_IFSOCK;
  if (name.starts_with('/'))
    statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_SIZE, &status);
  return status;
}

bool is_complete(const RemoteMemory& memory, const Registers& registers) {
  if (registers.orig_rax == SYS_read || registers.orig_rax == SYS_pread64 ||
      registers.orig_rax == SYS_write)
    return registers.rax >= registers.rdx;
  if (registers.orig_rax != SYS_writev) return false;
  const auto rest = read_rest(memory, registers.rsi, registers.rdx, registers.rax);
  return rest && rest->empty();
}

// A freeze does not shorten a write to a regular file. Trying to write the rest would raise SIGXFSZ
// at a size limit.
bool has_written_to_file(const Registers& registers, int pid) {
  return (registers.orig_rax == SYS_write || registers.orig_rax == SYS_writev) &&
         S_ISREG(status_of(pid, registers.rdi).stx_mode);
}

// /dev/zero, /dev/urandom and their like fill any buffer, unless a signal comes.
bool reads_endless_device(const Registers& registers, int pid) {
  constexpr unsigned memory_devices = 1;
  constexpr unsigned kernel_log = 11;
  const struct statx status = status_of(pid, registers.rdi);
  return S_ISCHR(status.stx_mode) && status.stx_rdev_major == memory_devices &&
         status.stx_rdev_minor != kernel_log;
}

// A copy ends early by itself when a pipe is full, or at the limit on a file's size.
bool takes_all(int pid, std::uint64_t number) {
  const struct statx status = status_of(pid, number);
  if (!S_ISREG(status.stx_mode)) return S_ISSOCK(status.stx_mode);
  rlimit limit{};
  return prlimit(pid, RLIMIT_FSIZE, nullptr, &limit) == 0 && status.stx_size < limit.rlim_cur;
}

bool waits_for_all(std::uint64_t flags) {
  return (flags & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL;
}

}  // namespace

Result<> continue_transfer(const RemoteMemory& memory, Registers& registers) {
  const int pid = memory.pid();
  if (result_of(registers) <= 0 || is_complete(memory, registers) ||
      has_written_to_file(registers, pid))
    return {};
  switch (registers.orig_rax) {
    case SYS_write:
    case SYS_sendto:
      return continue_buffer(memory, registers);
    case SYS_recvfrom:
      return waits_for_all(registers.r10) ? continue_buffer(memory, registers) : Result<>();
    case SYS_writev:
      return continue_vector(memory, registers);
    case SYS_sendmsg:
      return continue_message(memory, registers);
    case SYS_recvmsg:
      return waits_for_all(registers.rdx) ? continue_message(memory, registers) : Result<>();
    case SYS_read:
    case SYS_pread64:
      return reads_endless_device(registers, pid) ? continue_buffer(memory, registers) : Result<>();
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2:
      return reads_endless_device(registers, pid) ? continue_vector(memory, registers) : Result<>();
    case SYS_getrandom:
      return continue_count(memory, registers, &Registers::rsi, &Registers::rdi);
    case SYS_sendfile:
      if (!takes_all(pid, registers.rdi)) return {};
      return continue_count(memory, registers, &Registers::r10, nullptr);
    case SYS_copy_file_range:
      if (!takes_all(pid, registers.rdx)) return {};
      return continue_count(memory, registers, &Registers::r8, nullptr);
    default:
      return {};
  }
}

}  // namespace ferry::image
