#include "image/descriptors/socket_queue.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "image/descriptors/socket_state.h"

namespace ferry::image {
namespace {

std::vector<Bytes> read_messages(int socket, std::size_t size_max, int flags = 0) {
  std::vector<Bytes> messages;
  Bytes buffer(size_max);
  for (ssize_t size = 0;
       (size = recv(socket, buffer.data(), size_max, MSG_DONTWAIT | flags)) >= 0;) {
    messages.emplace_back(buffer.begin(), buffer.begin() + size);
  }
  return messages;
}

int unreceived_memory_bytes(int sender) {
  int bytes = 0;
  ioctl(sender, SIOCOUTQ, &bytes);
  return bytes;
}

// The memory that they take in a new pair with the largest buffer. Fails if they do not fit.
Result<int> memory_bytes_of_copy(const SocketEnd& end) {
  const auto [sender, receiver] = FERRY_TRY(make_socket_pair(end.type));
  enlarge_send_buffer(sender.get());
  FERRY_TRY(put_back_unread(end, sender.get()));
  return unreceived_memory_bytes(sender.get());
}

}  // namespace

// Stops at the last byte, because beyond it even a peek would consume a pending error.
Result<> peek_into_stream(SocketEnd& end, int socket) {
  if (pollfd state{socket, POLLPRI}; poll(&state, 1, 0) == 1 && (state.revents & POLLPRI) != 0)
    return fail_transient("it has an urgent byte (MSG_OOB) unread in a socket");
  const int peek_offset = option_of(socket, SO_PEEK_OFF);
  set_option(socket, SO_PEEK_OFF, 0);
  for (ssize_t left = unread_bytes(socket), size = 0; left > 0; left -= size) {
    Bytes piece(std::min<std::size_t>(left, 64 * kibibyte));
    size = recv(socket, piece.data(), piece.size(), MSG_PEEK | MSG_DONTWAIT);
    if (size <= 0) break;
    end.unread.emplace_back(piece.begin(), piece.begin() + size);
  }
  set_option(socket, SO_PEEK_OFF, peek_offset);
  return {};
}

// An empty datagram that the kernel hides still takes memory, so a copy of the rest takes less.
Result<bool> peek_into_datagrams(SocketEnd& end, int socket, int sender) {
  const int memory_bytes = unreceived_memory_bytes(sender);
  if (memory_bytes == 0) return true;
  const int peek_offset = option_of(socket, SO_PEEK_OFF);
  set_option(socket, SO_PEEK_OFF, 0);
  end.unread = read_messages(socket, memory_bytes, MSG_PEEK);
  set_option(socket, SO_PEEK_OFF, peek_offset);
  std::erase(end.unread, Bytes());
  return FERRY_TRY(memory_bytes_of_copy(end)) == memory_bytes;
}

// Takes nothing out before the sender has room for all.
Result<> read_and_resend_datagrams(SocketEnd& end, int socket, int sender) {
  const int memory_bytes = unreceived_memory_bytes(sender);
  const KeptSendBuffer kept(sender);
  if (option_of(sender, SO_SNDBUF) < memory_bytes) enlarge_send_buffer(sender);
  if (option_of(sender, SO_SNDBUF) < memory_bytes)
    return fail_transient("it has an empty datagram unread in a socket that is full");
  const int peek_offset = option_of(socket, SO_PEEK_OFF);
  end.unread = read_messages(socket, memory_bytes);
  set_option(socket, SO_PEEK_OFF, peek_offset);
  return put_back_unread(end, sender);
}

// FIONREAD does not count an empty one. With credentials, a peek tells it from the end of the data.
// But a peek would consume a pending error.
bool has_datagrams(int socket) {
  if (has_pending_error(socket)) return unread_bytes(socket) > 0;
  const int peek_offset = option_of(socket, SO_PEEK_OFF);
  const int passes_credentials = option_of(socket, SO_PASSCRED);
  set_option(socket, SO_PEEK_OFF, -1);
  set_option(socket, SO_PASSCRED, 1);
  msghdr first{};
  const bool found =
      recvmsg(socket, &first, MSG_PEEK | MSG_DONTWAIT) >= 0 && (first.msg_flags & MSG_CTRUNC) != 0;
  set_option(socket, SO_PASSCRED, passes_credentials);
  set_option(socket, SO_PEEK_OFF, peek_offset);
  return found;
}

void enlarge_send_buffer(int sender) {
  set_option(sender, SO_SNDBUF, int{64 * mebibyte});
}

Result<> put_back_unread(const SocketEnd& end, int sender) {
  for (const Bytes& message : end.unread) {
    if (send(sender, message.data(), message.size(), MSG_DONTWAIT | MSG_NOSIGNAL) !=
        std::ssize(message)) {
      return fail("cannot put back what waited in a socket pair");
    }
  }
  return {};
}

}  // namespace ferry::image
