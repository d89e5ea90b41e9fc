#include "net/echo.h"

#include <asio/ip/udp.hpp>

#include "base/random.h"
#include "net/loop_state.h"

namespace ferry::net {
namespace {

using UdpEndpoint = asio::ip::udp::endpoint;

// An answer is as short as its request, and is never answered.
struct Datagram {
  std::array<char, 8> kind{};
  std::uint64_t number = 0;
};
constexpr std::array<char, 8> request_kind{"ferry?"};
constexpr std::array<char, 8> answer_kind{"ferry!"};
constexpr std::array<char, 8> sign_of_life_kind{"ferry."};

class Port {
 public:
  using Handler = std::function<void(const Port&, const Datagram&, const UdpEndpoint& sender)>;

  Port(Loop& loop, Fd socket, Handler handle, Task on_closed = {})
      : socket_(std::move(socket)),
        watch_(loop, socket_.get()),
        handle_(std::move(handle)),
        on_closed_(std::move(on_closed)) {
    watch_.when_readable([this] { receive(); });
  }

  void send(const Datagram& datagram, const UdpEndpoint& to) const {
    (void)sendto(socket_.get(), &datagram, sizeof datagram, 0, to.data(), to.size());
  }

 private:
  void receive() {
    Datagram datagram;
    UdpEndpoint sender;
    socklen_t size = sender.capacity();
    const ssize_t count =
        recvfrom(socket_.get(), &datagram, sizeof datagram, 0, sender.data(), &size);
    const bool is_closed = count < 0 && errno == ECONNREFUSED;
    watch_.when_readable([this] { receive(); });
    if (is_closed && on_closed_) on_closed_();
    if (count == sizeof datagram) handle_(*this, datagram, sender);
  }

  Fd socket_;
  Watch watch_;
  Handler handle_;
  Task on_closed_;
};

Fd make_socket(const UdpEndpoint& endpoint) {
  return Fd(socket(endpoint.protocol().family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// Sends nothing if the address is unknown, or has no echo.
Pending send_datagram(Loop& loop, const Address& address, const Datagram& datagram,
                      Port::Handler handle, Task on_closed) {
  asio::error_code unknown;
  const UdpEndpoint agent(asio::ip::make_address(last_found_ip(loop, address), unknown),
                          address.port);
  if (agent.address().is_loopback() && on_closed) on_closed();
  Fd socket = unknown || agent.address().is_loopback() ? Fd() : make_socket(agent);
  // Only a connected socket hears of a closed port.
  if (!socket || (on_closed && connect(socket.get(), agent.data(), agent.size()) != 0))
    return nullptr;
  auto port =
      std::make_shared<Port>(loop, std::move(socket), std::move(handle), std::move(on_closed));
  port->send(datagram, agent);
  return port;
}

void keep_sign_of_life(Loop& loop, std::uint64_t sender) {
  constexpr std::size_t kept_max = 4096;
  std::deque<std::uint64_t>& kept = loop.state().signs_of_life;
  std::erase(kept, sender);
  if (kept.size() == kept_max) kept.pop_front();
  kept.push_back(sender);
}

}  // namespace

Pending serve_echo(Loop& loop, int listener) {
  UdpEndpoint own;
  socklen_t size = own.capacity();
  if (getsockname(listener, own.data(), &size) != 0 || own.address().is_loopback()) return nullptr;
  Fd socket = make_socket(own);
  if (bind(socket.get(), own.data(), size) != 0) return nullptr;
  return std::make_shared<Port>(
      loop, std::move(socket),
      [&loop](const Port& port, const Datagram& datagram, const UdpEndpoint& sender) {
        if (datagram.kind == request_kind) port.send({answer_kind, datagram.number}, sender);
        if (datagram.kind == sign_of_life_kind) keep_sign_of_life(loop, datagram.number);
      });
}

Pending request_echo(Loop& loop, const Address& address, Task on_echo, Task on_closed) {
  const std::uint64_t number = random_number();
  const auto hear = [number, on_echo](const Port&, const Datagram& datagram, const UdpEndpoint&) {
    if (datagram.kind == answer_kind && datagram.number == number) on_echo();
  };
  return send_datagram(loop, address, {request_kind, number}, hear, std::move(on_closed));
}

Pending send_sign_of_life(Loop& loop, const Address& address, std::uint64_t sender,
                          Task on_closed) {
  return send_datagram(
      loop, address, {sign_of_life_kind, sender}, [](auto&&...) {}, std::move(on_closed));
}

bool take_sign_of_life(Loop& loop, std::uint64_t sender) {
  return std::erase(loop.state().signs_of_life, sender) > 0;
}

}  // namespace ferry::net
