#include "net/echo.h"

#include <asio/ip/udp.hpp>

#include "base/random.h"

namespace ferry::net {
namespace {

using Endpoint = asio::ip::udp::endpoint;

// An answer is as short as its request, and is never answered.
struct Datagram {
  std::array<char, 8> kind{};
  std::uint64_t number = 0;
};
constexpr std::array<char, 8> request_kind{"ferry?"};
constexpr std::array<char, 8> answer_kind{"ferry!"};

class Port {
 public:
  using Handler = std::function<void(const Port&, const Datagram&, const Endpoint& sender)>;

  Port(Loop& loop, Fd socket, Handler handle)
      : socket_(std::move(socket)), watch_(loop, socket_.get()), handle_(std::move(handle)) {
    watch_.when_readable([this] { receive(); });
  }

  void send(const Datagram& datagram, const Endpoint& to) const {
    (void)sendto(socket_.get(), &datagram, sizeof datagram, 0, to.data(), to.size());
  }

 private:
  void receive() {
    Datagram datagram;
    Endpoint sender;
    socklen_t size = sender.capacity();
    const ssize_t count =
        recvfrom(socket_.get(), &datagram, sizeof datagram, 0, sender.data(), &size);
    watch_.when_readable([this] { receive(); });
    if (count == sizeof datagram) handle_(*this, datagram, sender);
  }

  Fd socket_;
  Watch watch_;
  Handler handle_;
};

Fd make_socket(const Endpoint& endpoint) {
  return Fd(socket(endpoint.protocol().family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

Pending serve_echo(Loop& loop, int listener) {
  Endpoint own;
  socklen_t size = own.capacity();
  if (getsockname(listener, own.data(), &size) != 0 || own.address().is_loopback()) return nullptr;
  Fd socket = make_socket(own);
  if (bind(socket.get(), own.data(), size) != 0) return nullptr;
  return std::make_shared<Port>(
      loop, std::move(socket),
      [](const Port& port, const Datagram& datagram, const Endpoint& sender) {
        if (datagram.kind == request_kind) port.send({answer_kind, datagram.number}, sender);
      });
}

Pending request_echo(Loop& loop, const Address& address, Task on_echo) {
  asio::error_code unknown;
  const Endpoint agent(asio::ip::make_address(last_found_ip(loop, address), unknown), address.port);
  Fd socket = unknown || agent.address().is_loopback() ? Fd() : make_socket(agent);
  if (!socket) return nullptr;
  const std::uint64_t number = random_number();
  auto port =
      std::make_shared<Port>(loop, std::move(socket),
                             [number, on_echo = std::move(on_echo)](
                                 const Port&, const Datagram& datagram, const Endpoint&) {
                               if (datagram.kind == answer_kind && datagram.number == number)
                                 on_echo();
                             });
  port->send({request_kind, number}, agent);
  return port;
}

}  // namespace ferry::net
