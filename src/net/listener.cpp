#include "net/listener.h"

#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <unordered_map>

#include "base/timeouts/network.h"
#include "net/bulk_stream.h"
#include "net/handshake.h"

namespace ferry::net {
namespace {

constexpr int accepts_in_one_turn = 16;

// A ticket is less secret than the key, and its holder only asks for that key.
constexpr std::size_t ticket_message_bytes_max = 16 * mebibyte;

// Unauthenticated connections must never use up the descriptors that the job needs.
std::size_t unauthenticated_max() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<std::size_t>(limit.rlim_cur / 4, 512);
}

// Any user can call from any address of 127.0.0.0/8, so those count as one.
std::string calling_host(int socket) {
  const std::string endpoint = remote_endpoint(socket);
  return endpoint.starts_with("127.") ? "" : endpoint.substr(0, endpoint.rfind(':'));
}

}  // namespace

// A connection that has not authenticated yet.
class Listener::Unauthenticated {
 public:
  Unauthenticated(Listener& listener, std::uint64_t number, Fd socket)
      : listener_(listener),
        number_(number),
        socket_(std::move(socket)),
        host_(calling_host(socket_.get())),
        watch_(std::in_place, listener.loop_, socket_.get()),
        tls_acceptor_{listener.key_},
        timer_(listener.loop_) {
    timer_.after(timeouts::unauthenticated_connection, [this] { leave(); });
    watch_->when_readable([this] { sort(); });
  }

  bool has_sent() const { return !watch_ || hello_bytes_ > 0; }
  const std::string& host() const { return host_; }

 private:
  void sort() {
    std::byte first{};
    const ssize_t count = recv(socket_.get(), &first, 1, MSG_PEEK);
    if (count < 0 && errno == EAGAIN) return watch_->when_readable([this] { sort(); });
    if (count <= 0) return (void)leave();
    if (first == link_hello_mark) return read_hello();
    watch_.reset();
    handshake_.emplace(listener_.loop_, TlsSocket::server(std::move(socket_), &tls_acceptor_),
                       Introduction{}, [this](Result<Introduced> outcome) {
                         const auto self = leave();
                         if (outcome) admit(std::move(*outcome));
                       });
  }

  void read_hello() {
    const ssize_t count =
        recv(socket_.get(), hello_.data() + hello_bytes_, hello_.size() - hello_bytes_, 0);
    if (count == 0 || (count < 0 && errno != EAGAIN)) return (void)leave();
    hello_bytes_ += std::max<ssize_t>(count, 0);
    if (hello_bytes_ < hello_.size()) return watch_->when_readable([this] { read_hello(); });
    const auto self = leave();
    watch_.reset();
    listener_.handlers_.on_link(std::move(socket_), hello_);
  }

  void admit(Introduced caller) {
    const Handlers& handlers = listener_.handlers_;
    const Introduction& who = caller.other;
    if (tls_acceptor_.callee.by_ticket) {
      return handlers.on_ticket(
          tls_acceptor_.callee,
          Connection::make(listener_.loop_, std::move(caller.socket), ticket_message_bytes_max));
    }
    if (who.role == Introduction::Role::stream) {
      return handlers.on_stream(tls_acceptor_.callee, who.node, who.ticket,
                                make_stream(std::move(caller.socket)));
    }
    auto connection = Connection::make(listener_.loop_, std::move(caller.socket));
    if (who.role == Introduction::Role::node) {
      return handlers.on_node(tls_acceptor_.callee, who.node, who.ticket, std::move(connection));
    }
    if (who.role == Introduction::Role::home) {
      if (handlers.on_home) handlers.on_home(tls_acceptor_.callee, std::move(connection));
      return;
    }
    handlers.on_command(tls_acceptor_.callee, std::move(connection));
  }

  // Removes this object from the listener. It lives only as long as the result is kept.
  std::unique_ptr<Unauthenticated> leave() {
    return std::move(listener_.unauthenticated_.extract(number_).mapped());
  }

  Listener& listener_;
  std::uint64_t number_;
  Fd socket_;
  std::string host_;
  std::optional<Watch> watch_;
  TlsSocket::TlsAcceptor tls_acceptor_;
  std::optional<Handshake> handshake_;
  std::array<std::byte, link_hello_bytes> hello_{};
  std::size_t hello_bytes_ = 0;
  Timer timer_;
};

Listener::Listener(Loop& loop, Fd socket, const AgentKey& key, Handlers handlers)
    : loop_(loop),
      socket_(std::move(socket)),
      watch_(loop, socket_.get()),
      retry_(loop),
      key_(key),
      handlers_(std::move(handlers)) {
  watch_.when_readable([this] { accept_connections(); });
}

Listener::~Listener() = default;

void Listener::accept_connections() {
  for (int turn = 0; turn < accepts_in_one_turn; ++turn) {
    auto socket = accept_from(socket_.get());
    if (!socket && socket.error().error_number == EAGAIN) break;
    // Out of descriptors, most likely.
    if (!socket) return retry_.after(timeouts::accept_retry, [this] { accept_connections(); });
    make_room();
    ++arrivals_;
    unauthenticated_[arrivals_] =
        std::make_unique<Unauthenticated>(*this, arrivals_, std::move(*socket));
  }
  watch_.when_readable([this] { accept_connections(); });
}

// The job's own callers send at once, and finish within a few round trips. So this closes the
// oldest silent connection. It searches only the older half, because newer connections may not have
// had time to send. If none is silent, a host that holds most of the places loses its oldest.
void Listener::make_room() {
  if (unauthenticated_.size() < unauthenticated_max()) return;
  const auto middle =
      std::next(unauthenticated_.begin(), static_cast<long>(unauthenticated_.size() / 2));
  const auto silent = std::find_if(unauthenticated_.begin(), middle,
                                   [](const auto& entry) { return !entry.second->has_sent(); });
  if (silent != middle) return (void)unauthenticated_.erase(silent);
  std::unordered_map<std::string_view, std::size_t> places;
  for (const auto& [number, caller] : unauthenticated_) ++places[caller->host()];
  const auto flooding = std::ranges::find_if(unauthenticated_, [&](const auto& entry) {
    return places[entry.second->host()] > unauthenticated_.size() / 2;
  });
  unauthenticated_.erase(flooding != unauthenticated_.end() ? flooding : unauthenticated_.begin());
}

}  // namespace ferry::net
