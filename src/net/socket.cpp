#include "net/socket.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <asio/ip/tcp.hpp>
#include <optional>

#include "base/check.h"
#include "base/refusal.h"
#include "base/text.h"
#include "net/interfaces.h"
#include "net/loop_state.h"

namespace ferry::net {
namespace {

using Endpoint = asio::ip::tcp::endpoint;

constexpr int small_segment_bytes = 536;

void set_option(int socket, int level, int name, int value) {
  // These only tune, and fail only on a socket that is already broken or is not TCP.
  (void)setsockopt(socket, level, name, &value, sizeof value);
}

Result<Fd> make_socket(const Endpoint& endpoint) {
  Fd made(socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!made) return fail_errno("cannot make a socket");
  set_option(made.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  return made;
}

// BBR sets a timer for each packet, and the kernel goes on doing so if BBR is replaced after the
// connection is made. Any user may choose Reno.
void avoid_pacing(int socket) {
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  (void)getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  constexpr std::string_view reno = "reno";
  if (std::string_view(name.data()).starts_with("bbr"))
    (void)setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, reno.data(), reno.size());
}

Result<Endpoint> make_endpoint(const std::string& ip, std::uint16_t port) {
  asio::error_code not_numeric;
  const auto numeric = asio::ip::make_address(ip, not_numeric);
  if (not_numeric) return fail("{} is not an IP address", ip);
  return Endpoint(numeric, port);
}

bool is_mss_clamped(Loop& loop, const Address& address) {
  const auto path = loop.state().mss_clamped_paths.find(to_string(address));
  return path != loop.state().mss_clamped_paths.end() && !path->second.expired();
}

// `get_name` is getsockname or getpeername.
template <class GetName>
std::string describe_endpoint(int socket, GetName get_name) {
  Endpoint endpoint;
  socklen_t size = endpoint.capacity();
  if (get_name(socket, endpoint.data(), &size) != 0) return "";
  asio::ip::address ip = endpoint.address();
  if (ip.is_v6() && ip.to_v6().is_v4_mapped()) {
    ip = asio::ip::make_address_v4(asio::ip::v4_mapped, ip.to_v6());
  } else if (ip.is_v6()) {
    ip = asio::ip::address_v6(ip.to_v6().to_bytes());  // without the scope, which is a host's own
  }
  std::string text = to_string(Address{ip.to_string(), endpoint.port()});
  if (!ip.is_loopback()) return text;
  static const std::string boot = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  return fmt::format("{} (boot {:.8})", text, boot);
}

class Connecting {
 public:
  Connecting(Loop& loop, Address address, Packets packets, std::function<void(Result<Fd>)> done)
      : loop_(loop),
        address_(std::move(address)),
        packets_(packets),
        done_(std::move(done)),
        timer_(loop) {}

  void start(Duration timeout) {
    if (address_.host.empty()) return connect_or_fail(failure(ECONNREFUSED));  // a vacant place
    timer_.after(timeout, [this] { finish(failure(ETIMEDOUT)); });
    if (const auto numeric = make_endpoint(address_.host, address_.port))
      return connect_or_fail(numeric);
    lookup_ = find_ip(loop_, address_, [this](const Result<std::string>& ip) { dial(ip); });
  }

 private:
  void dial(const Result<std::string>& ip) {
    connect_or_fail(ip.and_then([&](const auto& to) { return make_endpoint(to, address_.port); }));
    lookup_ = loop_.state().names.await_late_answer(
        address_.host, [this, dialed = ip.value_or("")](const Result<std::string>& late) {
          lookup_.reset();
          if (late && *late != dialed) return dial(late);
          if (!watch_) finish(failure(EHOSTUNREACH));
        });
  }

  void connect_or_fail(const Result<Endpoint>& endpoint) {
    const auto begun = endpoint.and_then([this](const Endpoint& to) { return begin(to); });
    if (!begun) timer_.after(0s, [this, error = begun.error()] { finish(tl::unexpected(error)); });
  }

  Result<> begin(const Endpoint& endpoint) {
    watch_.reset();
    socket_ = FERRY_TRY(make_socket(endpoint));
    if (packets_ == Packets::small)
      set_option(socket_.get(), IPPROTO_TCP, TCP_MAXSEG, small_segment_bytes);
    if (packets_ == Packets::unpaced) avoid_pacing(socket_.get());
    set_option(socket_.get(), IPPROTO_IPV6, IPV6_RECVERR, 1);  // for has_icmp_error()
    if (connect(socket_.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
      return failure(errno);
    }
    watch_.emplace(loop_, socket_.get());
    watch_->when_writable([this] { conclude(); });
    return {};
  }

  void conclude() {
    int error = 0;
    socklen_t size = sizeof error;
    if (getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size) != 0) error = errno;
    if (error == ECONNREFUSED && has_icmp_error()) error = EHOSTUNREACH;
    // The node may have returned with another address, which a slow name server has yet to give.
    if (error == EHOSTUNREACH && lookup_) return watch_.reset();
    if (error != 0) return finish(failure(error));
    set_option(socket_.get(), IPPROTO_IPV6, IPV6_RECVERR, 0);  // or any ICMP error would break it
    finish(std::move(socket_));
  }

  // A host's own TCP refuses with a reset. A refusal by ICMP comes from a firewall, and says
  // nothing about who listens.
  bool has_icmp_error() const {
    msghdr message{};
    return recvmsg(socket_.get(), &message, MSG_ERRQUEUE | MSG_DONTWAIT) >= 0;
  }

  tl::unexpected<Error> failure(int error_number) const {
    errno = error_number;
    auto failed = fail_errno("cannot connect to {}", to_string(address_));
    if (error_number == ECONNREFUSED) failed.value().kind = ErrorKind::port_closed;
    return failed;
  }

  void finish(Result<Fd> outcome) {
    timer_.cancel();
    lookup_.reset();
    watch_.reset();
    socket_.reset();
    std::exchange(done_, nullptr)(std::move(outcome));
  }

  Loop& loop_;
  Address address_;
  Packets packets_;
  std::function<void(Result<Fd>)> done_;
  Timer timer_;
  Pending lookup_;
  Fd socket_;
  std::optional<Watch> watch_;
};

}  // namespace

Result<Address> parse_address(std::string_view host_and_port) {
  const std::size_t colon = host_and_port.rfind(':');
  std::string_view host = host_and_port.substr(0, colon);
  const auto port = parse_number<std::uint16_t>(host_and_port.substr(colon + 1));
  if (colon == std::string_view::npos || !port) {
    return fail("expected HOST:PORT with a port below 65536, found '{}'", host_and_port);
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return Address{host.empty() ? "0.0.0.0" : std::string(host), *port};
}

std::string to_string(const Address& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

Pending find_ip(Loop& loop, const Address& address, std::function<void(Result<std::string>)> done) {
  if (!make_endpoint(address.host, 0)) return loop.state().names.find(address, std::move(done));
  auto soon = std::make_shared<Timer>(loop);
  soon->after(0s, [done = std::move(done), ip = address.host] { done(ip); });
  return soon;
}

std::string last_found_ip(Loop& loop, const Address& address) {
  return make_endpoint(address.host, 0) ? address.host
                                        : loop.state().names.last_answer(address.host);
}

// Connecting a datagram socket chooses a route, and sends nothing.
std::string own_ip_towards(const std::string& ip) {
  Result<Endpoint> endpoint = make_endpoint(ip, 1);
  if (!endpoint) return "";
  const Fd probe(socket(endpoint->protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  socklen_t size = endpoint->size();
  const bool has_route = connect(probe.get(), endpoint->data(), size) == 0 &&
                         getsockname(probe.get(), endpoint->data(), &size) == 0;
  return has_route ? endpoint->address().to_string() : "";
}

Result<Fd> listen_on(const Address& address) {
  const std::string ip = FERRY_TRY(look_up_now(address.host));
  const bool takes_both = ip == "0.0.0.0" && has_routable_ipv6();
  const Endpoint endpoint = FERRY_TRY(make_endpoint(takes_both ? "::" : ip, address.port));
  Fd listener = FERRY_TRY(make_socket(endpoint));
  if (takes_both) set_option(listener.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(listener.get(), endpoint.data(), endpoint.size()) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    return fail_errno("cannot listen on {}", to_string(address));
  }
  return listener;
}

std::uint16_t local_port(int socket) {
  Endpoint endpoint;
  socklen_t size = endpoint.capacity();
  const int outcome = getsockname(socket, endpoint.data(), &size);
  FERRY_CHECK(outcome == 0);
  return endpoint.port();
}

std::string local_endpoint(int socket) {
  return describe_endpoint(socket, getsockname);
}

std::string remote_endpoint(int socket) {
  return describe_endpoint(socket, getpeername);
}

std::string ends_at_caller(int socket) {
  return local_endpoint(socket) + " to " + remote_endpoint(socket);
}

std::string ends_at_callee(int socket) {
  return remote_endpoint(socket) + " to " + local_endpoint(socket);
}

Result<Fd> accept_from(int listener) {
  Fd accepted(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!accepted) return fail_errno("cannot accept a connection");
  set_option(accepted.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  return accepted;
}

Pending connect_to(Loop& loop, const Target& target, Duration timeout,
                   std::function<void(Result<Fd>)> done, Packets packets) {
  if (is_mss_clamped(loop, target.listed)) packets = Packets::small;
  auto connecting = std::make_shared<Connecting>(loop, target.dialed(), packets, std::move(done));
  connecting->start(timeout);
  return connecting;
}

Pending use_small_packets(Loop& loop, const Address& address) {
  Pending token = std::make_shared<bool>();
  loop.state().mss_clamped_paths[to_string(address)] = token;
  return token;
}

void fail_when_silent(int socket, Duration silence) {
  const int probe_seconds = std::max(1, static_cast<int>(silence / 1s / 2));
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(silence / 1ms));
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, probe_seconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

void stop_probing(int socket) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 0);
}

}  // namespace ferry::net
