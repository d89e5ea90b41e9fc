#include "image/descriptors/socket_state.h"

#include <fcntl.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/un.h>

#include <array>
#include <cstring>

#include "base/timeouts/image.h"
#include "image/files/notes.h"

namespace ferry::image {
namespace {

Result<Fd> make_reset_pair(int type) {
  auto [kept, closed] = FERRY_TRY(make_socket_pair(type));
  FERRY_TRY(write_all(kept.get(), as_bytes("?")));  // to close with data unread resets the peer
  return std::move(kept);
}

// An IPv6 socket reaches IPv4's loopback address too, which every node has.
Result<Fd> make_ended_tcp_connection(const SocketShape& shape, int error) {
  const bool is_refused = error == ECONNREFUSED;
  const Fd listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in four{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* address = reinterpret_cast<sockaddr*>(&four);
  socklen_t size = sizeof four;
  if (bind(listener.get(), address, size) != 0 ||
      (!is_refused && listen(listener.get(), SOMAXCONN) != 0) ||
      getsockname(listener.get(), address, &size) != 0)
    return fail_errno("the destination cannot listen on its loopback address");
  sockaddr_in6 six{.sin6_family = AF_INET6, .sin6_port = four.sin_port};
  six.sin6_addr.s6_addr32[2] = htonl(0xffff);
  six.sin6_addr.s6_addr32[3] = four.sin_addr.s_addr;
  if (shape.family == AF_INET6) {
    address = reinterpret_cast<sockaddr*>(&six);
    size = sizeof six;
  }
  Fd client = FERRY_TRY(make_socket({shape.family, shape.type}));
  const auto awaits = [](const Fd& socket) {
    pollfd ready{socket.get(), POLLIN};
    return poll(&ready, 1, timeouts::loopback_packet / 1ms) == 1;
  };
  if (is_refused) {
    set_nonblocking(client.get());
    if (connect(client.get(), address, size) == 0 || errno != EINPROGRESS || !awaits(client))
      return fail_errno("the destination cannot call its loopback address");
    fcntl(client.get(), F_SETFL, 0);
    return client;
  }
  // A listener that is shut down resets the connections that wait for it.
  if (connect(client.get(), address, size) != 0 || !awaits(listener) ||
      shutdown(listener.get(), SHUT_RDWR) != 0 || !awaits(client))
    return fail_errno("the destination cannot connect to its loopback address");
  return client;
}

}  // namespace

std::string describe_address(int socket) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof storage;
  getsockname(socket, address, &size);
  if (address->sa_family == AF_UNIX) {
    const std::string peer = unix_name(socket, getpeername).value_or("");
    const std::string own = unix_name(socket, getsockname).value_or("");
    return !peer.empty() ? " to " + peer : !own.empty() ? " on " + own : "";
  }
  // Unlike getpeername, this knows the peer while the connection is being made, and after its end.
  const bool connected = getsockopt(socket, SOL_SOCKET, SO_PEERNAME, address, &size) == 0;
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return "";
  }
  return fmt::format(" {} {} port {}", connected ? "to" : "on", host.data(), port.data());
}

std::optional<std::string> unix_name(int socket, decltype(&getsockname) ask) {
  sockaddr_un address{};
  socklen_t size = sizeof address;
  if (ask(socket, reinterpret_cast<sockaddr*>(&address), &size) != 0 ||
      address.sun_family != AF_UNIX)
    return std::nullopt;
  if (size == sizeof(sa_family_t)) return "";
  if (address.sun_path[0] == 0) address.sun_path[0] = '@';
  return std::string(address.sun_path, strnlen(address.sun_path, sizeof address.sun_path));
}

bool is_in_scratch(const std::string& path) {
  return path.starts_with(scratch_mount + std::string("/")) && path.find("/../") == path.npos;
}

int unread_bytes(int descriptor) {
  int bytes = 0;
  ioctl(descriptor, FIONREAD, &bytes);
  return bytes;
}

bool has_pending_error(int socket) {
  pollfd state{socket};
  return poll(&state, 1, 0) == 1 && (state.revents & POLLERR) != 0;
}

// To read the error would take it from the program. But TCP's counters leave only one cause, if
// nothing came before the reset but the answer to the call. That acknowledges one byte.
std::optional<int> error_that_ended(int socket) {
  if (option_of(socket, SO_DOMAIN) == AF_UNIX) return ECONNRESET;
  tcp_info seen{};
  socklen_t size = sizeof seen;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &seen, &size);
  if (seen.tcpi_bytes_received > 0 || seen.tcpi_retransmits > 0 || seen.tcpi_probes > 0 ||
      seen.tcpi_bytes_acked > 1 || seen.tcpi_segs_in != seen.tcpi_bytes_acked + 1)
    return std::nullopt;
  return seen.tcpi_bytes_acked == 0 ? ECONNREFUSED : ECONNRESET;
}

Result<SocketShape> shape_of_socket(int socket) {
  return SocketShape{option_of(socket, SO_DOMAIN), option_of(socket, SO_TYPE),
                     FERRY_TRY(read_options(socket))};
}

Result<Fd> make_socket(const SocketShape& shape) {
  Fd made(socket(shape.family, shape.type | SOCK_CLOEXEC, 0));
  if (!made) return fail_errno("the destination cannot make a socket");
  FERRY_TRY(restore_options(made.get(), shape.options));
  return made;
}

// The options come last, since one such as SO_BINDTODEVICE would bar the loopback address.
Result<Fd> make_broken_connection(const SocketShape& shape, ConnectionEnd end) {
  Fd broken = FERRY_TRY(shape.family == AF_UNIX ? make_reset_pair(shape.type)
                                                : make_ended_tcp_connection(shape, end.error));
  if (!end.is_unread) option_of(broken.get(), SO_ERROR);
  FERRY_TRY(restore_options(broken.get(), shape.options));
  return broken;
}

}  // namespace ferry::image
