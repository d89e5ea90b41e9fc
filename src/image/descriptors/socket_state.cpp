#include "image/descriptors/socket_state.h"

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

constexpr std::array kept_options{SO_SNDBUF,    SO_RCVBUF,    SO_SNDTIMEO, SO_RCVTIMEO,
                                  SO_RCVLOWAT,  SO_PASSCRED,  SO_PEEK_OFF, SO_BROADCAST,
                                  SO_REUSEADDR, SO_KEEPALIVE, SO_LINGER,   SO_TIMESTAMP};

Bytes read_option(int socket, int name) {
  Bytes value(sizeof(timeval));
  socklen_t size = value.size();
  value.resize(getsockopt(socket, SOL_SOCKET, name, value.data(), &size) == 0 ? size : 0);
  return value;
}

Result<Fd> make_reset_pair(int type) {
  auto [kept, closed] = FERRY_TRY(make_socket_pair(type));
  FERRY_TRY(write_all(kept.get(), as_bytes("?")));  // to close with data unread resets the peer
  return std::move(kept);
}

// An IPv6 socket reaches IPv4's loopback address too, which every node has.
Result<Fd> make_reset_tcp_connection(const SocketShape& shape) {
  const Fd listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in four{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* address = reinterpret_cast<sockaddr*>(&four);
  socklen_t size = sizeof four;
  if (bind(listener.get(), address, size) != 0 || listen(listener.get(), SOMAXCONN) != 0 ||
      getsockname(listener.get(), address, &size) != 0)
    return fail_errno("the destination cannot listen on its loopback address");
  sockaddr_in6 six{.sin6_family = AF_INET6, .sin6_port = four.sin_port};
  six.sin6_addr.s6_addr32[2] = htonl(0xffff);
  six.sin6_addr.s6_addr32[3] = four.sin_addr.s_addr;
  if (shape.family == AF_INET6) {
    address = reinterpret_cast<sockaddr*>(&six);
    size = sizeof six;
  }
  Fd client = FERRY_TRY(make_socket(shape));
  const auto awaits = [](const Fd& socket) {
    pollfd ready{socket.get(), POLLIN};
    return poll(&ready, 1, timeouts::loopback_packet / 1ms) == 1;
  };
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

SocketShape shape_of_socket(int socket) {
  SocketShape shape{option_of(socket, SO_DOMAIN), option_of(socket, SO_TYPE)};
  for (const int name : kept_options) shape.options.push_back(read_option(socket, name));
  return shape;
}

Result<Fd> make_socket(const SocketShape& shape) {
  if (shape.options.size() != kept_options.size()) return fail("the image's sockets are malformed");
  Fd made(socket(shape.family, shape.type | SOCK_CLOEXEC, 0));
  if (!made) return fail_errno("the destination cannot make a socket");
  for (std::size_t i = 0; i < kept_options.size(); ++i) {
    const int name = kept_options[i];
    const Bytes& value = shape.options[i];
    if (value == read_option(made.get(), name)) continue;
    if (int bytes = 0; (name == SO_SNDBUF || name == SO_RCVBUF) && value.size() == sizeof bytes) {
      std::memcpy(&bytes, value.data(), sizeof bytes);
      set_option(made.get(), name, bytes / 2);  // the kernel doubles it
    } else {
      setsockopt(made.get(), SOL_SOCKET, name, value.data(), value.size());
    }
  }
  return made;
}

Result<Fd> make_broken_connection(const SocketShape& shape, bool reports_reset) {
  Fd broken = FERRY_TRY(shape.family == AF_UNIX ? make_reset_pair(shape.type)
                                                : make_reset_tcp_connection(shape));
  if (!reports_reset) option_of(broken.get(), SO_ERROR);
  return broken;
}

}  // namespace ferry::image
