#include "image/trace/control_messages.h"

#include <sys/uio.h>

#include <algorithm>

#include "image/borrow.h"
#include "image/proc.h"
#include "image/socket_option.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {
namespace {

bool can_wait_with_some_bytes(int socket, std::uint64_t flags) {
  return option_of(socket, SO_DOMAIN) == AF_UNIX && option_of(socket, SO_TYPE) == SOCK_STREAM &&
         ((flags & MSG_WAITALL) != 0 || option_of(socket, SO_RCVLOWAT) > 1);
}

bool tells_of_sender(int socket) {
  constexpr int pass_pidfd = 76;  // SO_PASSPIDFD, of Linux 6.5
  return option_of(socket, SO_PASSCRED) > 0 || option_of(socket, SO_PASSSEC) > 0 ||
         option_of(socket, pass_pidfd) > 0;
}

// A msghdr is the beginning of an mmsghdr.
bool asks_for_control_messages(int pid, Address messages, std::uint32_t count) {
  const Result<RemoteMemory> memory = RemoteMemory::open(pid);
  for (std::size_t i = 0; memory && i < std::min<std::size_t>(count, UIO_MAXIOV); ++i) {
    if (memory->load<msghdr>(messages + i * sizeof(mmsghdr)).value_or(msghdr{}).msg_controllen > 0)
      return true;
  }
  return false;
}

}  // namespace

// The rest of a recvmsg can still get descriptors. That of a recvmmsg has no room for any.
bool could_lose_control_messages(int pid, std::span<const std::string_view> call) {
  if (call.size() < 5) return false;
  const std::uint64_t number = leading_number(call[0]);
  if (number != SYS_recvmsg && number != SYS_recvmmsg) return false;
  const bool is_single = number == SYS_recvmsg;
  const auto argument = [&](int index) { return leading_number(call[1 + index], 16); };
  const Result<Fd> socket = open_pidfd(pid).and_then(
      [&](const Fd& pidfd) { return borrow(pidfd.get(), static_cast<int>(argument(0))); });
  return socket && can_wait_with_some_bytes(socket->get(), argument(is_single ? 2 : 3)) &&
         (!is_single || tells_of_sender(socket->get())) &&
         asks_for_control_messages(pid, argument(1), is_single ? 1 : argument(2));
}

}  // namespace ferry::image
