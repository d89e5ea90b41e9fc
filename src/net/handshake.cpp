#include "net/handshake.h"

#include "base/codec.h"

namespace ferry::net {
namespace {

class Call {
 public:
  Call(Loop& loop, const Target& target, const Credentials& credentials, const Introduction& own,
       Duration timeout, std::function<void(Result<TlsSocket>)> done, Packets packets,
       Task on_connected)
      : claim_{credentials.key}, done_(std::move(done)), timer_(loop) {
    const Instant deadline = Clock::now() + timeout;
    const auto hear = [=, this, &loop, job = credentials.job,
                       by_ticket = credentials.is_ticket](Result<Fd> socket) {
      if (!socket) return finish(tl::unexpected(socket.error()));
      if (on_connected) on_connected();
      claim_.callee = Callee::of(job, target.listed, socket->get());
      claim_.callee.by_ticket = by_ticket;
      shake_hands(loop, std::move(*socket), own, to_string(target.dialed()), deadline);
    };
    connecting_ = connect_to(loop, target, timeout, hear, packets);
  }

 private:
  void shake_hands(Loop& loop, Fd socket, const Introduction& own, const std::string& address,
                   Instant deadline) {
    timer_.at(deadline, [=, this] {
      finish(tl::unexpected(Error{address + " accepts connections but is silent", ETIMEDOUT}));
    });
    handshake_.emplace(loop, TlsSocket::client(std::move(socket), &claim_), own,
                       [=, this](Result<Introduced> outcome) {
                         if (outcome) return finish(std::move(outcome->socket));
                         outcome.error().message.insert(0, address + ": ");
                         finish(tl::unexpected(outcome.error()));
                       });
  }

  void finish(Result<TlsSocket> outcome) {
    timer_.cancel();
    handshake_.reset();
    std::exchange(done_, nullptr)(std::move(outcome));
  }

  TlsSocket::Claim claim_;
  std::function<void(Result<TlsSocket>)> done_;
  Timer timer_;
  Pending connecting_;
  std::optional<Handshake> handshake_;
};

}  // namespace

Handshake::Handshake(Loop& loop, TlsSocket socket, const Introduction& own, OnIntroduced done)
    : socket_(std::move(socket)),
      watch_(std::in_place, loop, socket_.fd()),
      done_(std::move(done)),
      own_(encode(own)),
      other_(own_.size()) {
  watch_->when_writable([this] { advance(); });
}

void Handshake::advance() {
  const auto wait = exchange();
  if (wait == TlsSocket::Wait::readable) return watch_->when_readable([this] { advance(); });
  if (wait == TlsSocket::Wait::writable) return watch_->when_writable([this] { advance(); });
  watch_.reset();
  auto outcome = wait.and_then([this](TlsSocket::Wait) { return conclude(); });
  std::exchange(done_, nullptr)(std::move(outcome));
}

Result<TlsSocket::Wait> Handshake::exchange() {
  const TlsSocket::Wait wait = FERRY_TRY(socket_.shake_hands());
  if (wait != TlsSocket::Wait::none) return wait;
  while (bytes_written_ < own_.size()) {
    const std::size_t count = FERRY_TRY(socket_.write(ByteView(own_).subspan(bytes_written_)));
    if (count == 0) return TlsSocket::Wait::writable;
    bytes_written_ += count;
  }
  while (bytes_read_ < other_.size()) {
    const std::size_t count = FERRY_TRY(socket_.read(std::span(other_).subspan(bytes_read_)));
    if (count == 0) return TlsSocket::Wait::readable;
    bytes_read_ += count;
  }
  return TlsSocket::Wait::none;
}

Result<Introduced> Handshake::conclude() {
  const auto other = FERRY_TRY(decode<Introduction>(other_));
  if (other.version != protocol::wire_version) {
    errno = EPROTONOSUPPORT;
    return fail_errno("needs the same ferry as here, with wire version {} and not {}",
                      protocol::wire_version, other.version);
  }
  return Introduced{std::move(socket_), other};
}

Pending call(Loop& loop, const Target& target, const Credentials& credentials,
             const Introduction& own, Duration timeout, std::function<void(Result<TlsSocket>)> done,
             Packets packets, Task on_connected) {
  return std::make_shared<Call>(loop, target, credentials, own, timeout, std::move(done), packets,
                                std::move(on_connected));
}

}  // namespace ferry::net
