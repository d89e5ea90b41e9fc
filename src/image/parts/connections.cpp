// Connections to the outside, which refuse a move unless the user accepts that they are reset.
#include <netinet/in.h>
#include <poll.h>

#include <cstring>

#include "base/text.h"
#include "image/borrow.h"
#include "image/descriptors/socket_names.h"
#include "image/descriptors/socket_state.h"
#include "image/host_survey.h"
#include "image/keeper/owner_requests.h"
#include "image/parts/list.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

struct Connection {
  SocketShape shape;
  ConnectionEnd end;
  Bytes udp_peer;  // UDP has no connection to reset, so such a socket only gets another port
};

// Empty unless it is a socket of TCP or UDP that has had a peer.
Bytes internet_peer_of(int socket) {
  const int family = option_of(socket, SO_DOMAIN);
  const int protocol = option_of(socket, SO_PROTOCOL);
  if ((family != AF_INET && family != AF_INET6) || option_of(socket, SO_TYPE) == SOCK_RAW ||
      (protocol != IPPROTO_TCP && protocol != IPPROTO_UDP))
    return {};
  socklen_t size = family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  Bytes peer(size);
  return getsockopt(socket, SOL_SOCKET, SO_PEERNAME, peer.data(), &size) == 0 ? peer : Bytes();
}

// A UDP socket that has no port yet, or one such as the kernel gives it for its first datagram.
bool is_unconnected_udp_client(int socket) {
  sockaddr_in6 own{};  // the port has the same place in both families
  socklen_t size = sizeof own;
  if (option_of(socket, SO_TYPE) != SOCK_DGRAM || option_of(socket, SO_PROTOCOL) != IPPROTO_UDP ||
      getsockname(socket, reinterpret_cast<sockaddr*>(&own), &size) != 0)
    return false;
  sockaddr_in four{};
  std::memcpy(&four, &own, sizeof four);
  const bool has_any_address =
      (own.sin6_family == AF_INET && four.sin_addr.s_addr == INADDR_ANY) ||
      (own.sin6_family == AF_INET6 && IN6_IS_ADDR_UNSPECIFIED(&own.sin6_addr));
  const std::string range = read_file("/proc/sys/net/ipv4/ip_local_port_range").value_or("");
  const auto bounds = split(range, "\t\n");
  const std::uint64_t port = ntohs(own.sin6_port);
  return has_any_address &&
         (port == 0 || (bounds.size() == 2 && port >= leading_number(bounds[0]) &&
                        port <= leading_number(bounds[1])));
}

bool leads_to_own_process(const FdInfo& seen, int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         pid_namespace_of(peer.pid) == pid_namespace_of(seen.pid);
}

bool leads_to_outside_path(const FdInfo& seen, int socket) {
  const std::string path = unix_name(socket, getpeername).value_or("");
  return !path.empty() && !is_in_scratch(path) && path != keeper::owner_service_path &&
         !(leads_to_own_process(seen, socket) &&
           !temporary_directory_above(seen.pid, path, seen.rank_started).empty());
}

class ConnectionsSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Claim> claim_descriptor(const Inspection& found, const TreeMember&,
                                 const FdInfo& seen) override {
    if (!S_ISSOCK(seen.status.st_mode)) return {};
    const Fd socket = FERRY_TRY(borrow(seen.pidfd, seen.number));
    Bytes peer = internet_peer_of(socket.get());
    if (peer.empty() && !leads_to_outside_path(seen, socket.get()) &&
        !is_unconnected_udp_client(socket.get()))
      return {};
    Connection connection{FERRY_TRY(shape_of_socket(socket.get()))};
    const bool is_stream = connection.shape.type == SOCK_STREAM;
    // A connection that has ended has only its error left to lose.
    if (pollfd state{socket.get()}; is_stream && poll(&state, 1, 0) == 1 &&
                                    (state.revents & POLLHUP) != 0 &&
                                    unread_bytes(socket.get()) == 0) {
      const std::optional<int> error = error_that_ended(socket.get());
      connection.end = {error.value_or(ECONNRESET), has_pending_error(socket.get())};
      if (connection.end.is_unread && !error)
        FERRY_TRY(found.accepted.check(
            Loss::connections, "it has an unread error on a foreign socket{} (descriptor {})",
            describe_address(socket.get()), seen.number));
    } else {
      FERRY_TRY(found.accepted.check(Loss::connections, "it has a foreign socket{} (descriptor {})",
                                     describe_address(socket.get()), seen.number));
    }
    if (!is_stream) connection.udp_peer = std::move(peer);
    return Claim::take(encode(connection));
  }
};

class ConnectionsDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<Fd> open(ByteView state, int) override {
    const auto [shape, end, peer] = FERRY_TRY(decode<Connection>(state));
    if (shape.family == AF_UNIX || shape.type == SOCK_STREAM)
      return make_broken_connection(shape, end);
    Fd socket = FERRY_TRY(make_socket(shape));
    if (!peer.empty() &&
        connect(socket.get(), reinterpret_cast<const sockaddr*>(peer.data()), peer.size()) != 0)
      return fail_errno("the destination cannot reach the peer of its UDP socket");
    return socket;
  }

  // The sockets are meant to differ from the old ones, in all but their type and flags.
  Result<> verify() override { return {}; }
};

}  // namespace

StatePart connections_part() {
  return make_part<ConnectionsSource, ConnectionsDestination>("connections");
}

}  // namespace ferry::image
