#include "image/threads/short_transfer.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>

#include "image/socket_option.h"
#include "image/threads/descriptor_kind.h"

namespace ferry::image {
namespace {

using Register = unsigned long long Registers::*;
using Buffers = std::vector<Range>;

// The kernel transfers no more in one call.
constexpr std::uint64_t call_bytes_max = 0x7fff'f000;

enum class Action { write, read, copy };
// A copy has only a count, since the kernel advances the offsets.
enum class Form { buffer, list, message, messages, count };

struct Transfer {
  std::uint64_t number;
  Action action;
  Form form;
  Register socket_flags = nullptr;
  Register descriptor = &Registers::rdi;  // null for a call that is like a read of /dev/urandom
  Register count = &Registers::rdx;
  Register data = &Registers::rsi;
};

// splice, tee and vmsplice are not among them, since they are short whenever a pipe is.
constexpr auto transfers = std::to_array<Transfer>({
    {SYS_write, Action::write, Form::buffer},
    {SYS_writev, Action::write, Form::list},
    {SYS_pwritev2, Action::write, Form::list},
    {SYS_sendto, Action::write, Form::buffer, &Registers::r10},
    {SYS_sendmsg, Action::write, Form::message, &Registers::rdx},
    {SYS_sendmmsg, Action::write, Form::messages, &Registers::r10},
    {SYS_read, Action::read, Form::buffer},
    {SYS_pread64, Action::read, Form::buffer},
    {SYS_readv, Action::read, Form::list},
    {SYS_preadv, Action::read, Form::list},
    {SYS_preadv2, Action::read, Form::list},
    {SYS_recvfrom, Action::read, Form::buffer, &Registers::r10},
    {SYS_recvmsg, Action::read, Form::message, &Registers::rdx},
    {SYS_recvmmsg, Action::read, Form::messages, &Registers::r10},
    {SYS_getrandom, Action::read, Form::buffer, nullptr, nullptr, &Registers::rsi, &Registers::rdi},
    {SYS_sendfile, Action::copy, Form::count, nullptr, &Registers::rdi, &Registers::r10},
    {SYS_copy_file_range, Action::copy, Form::count, nullptr, &Registers::rdx, &Registers::r8},
});

std::uint64_t total_size_of(const Buffers& buffers) {
  std::uint64_t bytes = 0;
  for (const Range& buffer : buffers) bytes += buffer.size;
  return std::min(bytes, call_bytes_max);
}

// `bytes` of them, after the first `skipped` bytes.
Buffers part_of(Buffers buffers, std::uint64_t skipped, std::uint64_t bytes) {
  for (Range& buffer : buffers) {
    const std::uint64_t before = std::min(skipped, buffer.size);
    buffer = {buffer.start + before, std::min(bytes, buffer.size - before)};
    skipped -= before;
    bytes -= buffer.size;
  }
  std::erase_if(buffers, [](const Range& buffer) { return buffer.size == 0; });
  return buffers;
}

Result<Buffers> read_list(const RemoteMemory& memory, Address list, std::size_t count) {
  Buffers buffers(std::min<std::size_t>(count, UIO_MAXIOV));
  FERRY_TRY(memory.read(list, std::as_writable_bytes(std::span(buffers))));
  return buffers;
}

int flags_of(const Transfer& transfer, const Registers& registers) {
  if (transfer.socket_flags != nullptr) return static_cast<int>(registers.*transfer.socket_flags);
  const bool has_own_flags = transfer.number == SYS_pwritev2 || transfer.number == SYS_preadv2;
  return has_own_flags && (registers.r9 & RWF_NOWAIT) != 0 ? MSG_DONTWAIT : 0;
}

// A transfer that has returned a positive count.
class EndedTransfer {
 public:
  EndedTransfer(const StoppedCall& call, const Transfer& transfer)
      : call_(call),
        registers_(call.registers),
        transfer_(transfer),
        flags_(flags_of(transfer, registers_)),
        descriptor_(transfer.descriptor == nullptr
                        ? CallsDescriptor{DescriptorKind::endless_device}
                        : look_at_descriptor(call.memory.pid(), call.pidfd,
                                             static_cast<int>(registers_.*transfer.descriptor))) {}

  Result<> go_on() {
    if (transfer_.form == Form::messages) return continue_messages();
    const Buffers rest = rest_of(FERRY_TRY(read_buffers()), registers_.rax);
    if (rest.empty()) return {};
    if (peeks_from_start()) {
      registers_.rax = restart_unless_handled;
      return {};
    }
    if (descriptor_.socket && transfer_.form != Form::count) return continue_as_message(rest);
    return transfer_.form == Form::list ? continue_list(rest) : continue_buffer(rest.front());
  }

 private:
  bool reads() const { return transfer_.action == Action::read; }
  bool waits() const { return descriptor_.blocks && (flags_ & MSG_DONTWAIT) == 0; }

  bool may_get_descriptors(const msghdr& message) const {
    return reads() && message.msg_control != nullptr &&
           option_of(descriptor_.socket.get(), SO_DOMAIN) == AF_UNIX;
  }

  bool peeks_from_start() const {
    return reads() && (flags_ & MSG_PEEK) != 0 &&
           option_of(descriptor_.socket.get(), SO_PEEK_OFF) <= 0;
  }

  // What the call transfers before it returns, unless a signal, an error or the data's end comes.
  std::uint64_t bytes_due(std::uint64_t asked) const {
    switch (descriptor_.kind) {
      case DescriptorKind::pipe_or_terminal:
        return transfer_.action == Action::write && waits() ? asked : 0;
      case DescriptorKind::stream_socket:
        if (!waits() || (reads() && (flags_ & (MSG_OOB | MSG_ERRQUEUE)) != 0)) return 0;
        if (!reads() || (flags_ & MSG_WAITALL) != 0) return asked;
        return std::min<std::uint64_t>(asked, option_of(descriptor_.socket.get(), SO_RCVLOWAT));
      case DescriptorKind::endless_device:
        return asked;
      case DescriptorKind::regular_file:
        return transfer_.action == Action::copy ? asked : 0;
      default:
        return 0;
    }
  }

  Buffers rest_of(const Buffers& buffers, std::uint64_t done) const {
    const std::uint64_t due = bytes_due(total_size_of(buffers));
    return done < due ? part_of(buffers, done, due - done) : Buffers();
  }

  Result<Buffers> read_buffers() const {
    const Range given{registers_.*transfer_.data, registers_.*transfer_.count};
    if (transfer_.form == Form::message) return read_message(given.start);
    if (transfer_.form == Form::list) return read_list(call_.memory, given.start, given.size);
    return Buffers{given};
  }

  // A receive that has taken descriptors would have ended there anyway.
  Result<Buffers> read_message(Address address) const {
    const auto message = FERRY_TRY(call_.memory.load<msghdr>(address));
    const bool has_credentials = option_of(descriptor_.socket.get(), SO_PASSCRED) > 0;
    if (reads() && message.msg_controllen > (has_credentials ? CMSG_SPACE(sizeof(ucred)) : 0))
      return Buffers();
    return read_list(call_.memory, reinterpret_cast<Address>(message.msg_iov), message.msg_iovlen);
  }

  // Has the call made again, with its result so far added. Returns the address of `list`'s copy.
  Result<Address> restart(std::span<const Range> list = {}) {
    const auto count = [this](Trampoline& record) { record.done += registers_.rax; };
    FERRY_TRY(call_.trampolines.enter(registers_, count, list.size_bytes()));
    registers_.rax = restart_unless_handled;
    const Address copy = registers_.rbx + sizeof(Trampoline);
    FERRY_TRY(call_.memory.write(copy, std::as_bytes(list)));
    return copy;
  }

  Result<> continue_buffer(Range rest) {
    FERRY_TRY(restart());
    if (transfer_.form == Form::buffer) registers_.*transfer_.data = rest.start;
    registers_.*transfer_.count = rest.size;
    return {};
  }

  Result<> continue_list(const Buffers& rest) {
    registers_.rsi = FERRY_TRY(restart(rest));
    registers_.rdx = rest.size();
    return {};
  }

  // A send's address and control messages went with the first byte. One that has begun raises no
  // SIGPIPE. A receive may still get descriptors. If its room for them is not known, it returns
  // short, as it would after Ctrl-Z, and they wait in the socket.
  Result<> continue_as_message(const Buffers& rest) {
    msghdr message{.msg_iovlen = rest.size()};
    if (transfer_.number == SYS_recvmsg) {
      const auto own = FERRY_TRY(call_.memory.load<msghdr>(registers_.rsi));
      const auto room = FERRY_TRY(call_.trampolines.control_room(registers_, own));
      if (!room && may_get_descriptors(own)) return {};
      message.msg_controllen = room.value_or(0);
      if (message.msg_controllen > 0) message.msg_control = own.msg_control;
    }
    message.msg_iov = reinterpret_cast<iovec*>(FERRY_TRY(restart(rest)));
    FERRY_TRY(call_.memory.store(registers_.rbx + offsetof(Trampoline, control_room),
                                 message.msg_controllen));
    registers_.orig_rax = reads() ? SYS_recvmsg : SYS_sendmsg;
    registers_.rsi = registers_.rbx + offsetof(Trampoline, arguments);
    registers_.rdx = reads() ? flags_ : (flags_ & ~MSG_FASTOPEN) | MSG_NOSIGNAL;
    return call_.memory.store(registers_.rsi, message);
  }

  // Some kernels leave the interruption of recvmmsg as the socket's error. This clears it.
  bool receives_more() const {
    const auto left = call_.memory.load<timespec>(registers_.r8);
    if ((flags_ & MSG_WAITFORONE) != 0 || (left && left->tv_sec == 0 && left->tv_nsec == 0))
      return false;
    const int error = option_of(descriptor_.socket.get(), SO_ERROR);
    return error == 0 || error == EINTR || error == -restart_if_asked;
  }

  // The result counts messages, of which the last may be partly done.
  Result<> continue_messages() {
    const auto given = static_cast<std::uint32_t>(registers_.rdx);
    const std::uint64_t left =
        (reads() ? given : std::min<unsigned>(given, UIO_MAXIOV)) - registers_.rax;
    const Address last = registers_.rsi + (registers_.rax - 1) * sizeof(mmsghdr);
    const auto [last_message, last_bytes] = FERRY_TRY(call_.memory.load<mmsghdr>(last));
    const Buffers rest = rest_of(FERRY_TRY(read_message(last)), last_bytes);
    if (!rest.empty() && may_get_descriptors(last_message)) return {};
    const bool has_more = left > 0 && waits() && (!reads() || receives_more());
    if (!has_more && rest.empty()) return {};
    FERRY_TRY(restart());
    registers_.rsi = last + sizeof(mmsghdr);
    registers_.rdx = left;
    if ((flags_ & MSG_WAITFORONE) != 0) registers_.r10 |= MSG_DONTWAIT;
    return rest.empty() || peeks_from_start() ? Result<>() : finish_message_first(last_bytes, rest);
  }

  // As if the trampoline itself had made a call for that one message.
  Result<> finish_message_first(std::uint64_t done, const Buffers& rest) {
    FERRY_TRY(call_.trampolines.enter(registers_, [&](Trampoline& record) {
      record.message_bytes = done + total_size_of(rest);
    }));
    registers_.rip += stub::after_message - stub::after_trampoline_call;
    registers_.rax = done;
    return continue_as_message(rest);
  }

  const StoppedCall& call_;
  Registers& registers_;
  const Transfer& transfer_;
  int flags_;
  CallsDescriptor descriptor_;
};

}  // namespace

Result<> continue_transfer(const StoppedCall& call) {
  const auto transfer = std::ranges::find(transfers, call.registers.orig_rax, &Transfer::number);
  if (transfer == transfers.end() || result_of(call.registers) <= 0) return {};
  return EndedTransfer(call, *transfer).go_on();
}

}  // namespace ferry::image
