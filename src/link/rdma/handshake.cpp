// How the two ends of a socket agree on RDMA. Both do the same:
//
// 1. Send an Offer, and read the peer's. If either has no ring, or their networks differ, the link
//    is TCP.
// 2. Connect the queue pair, send a byte that says whether that worked, and read the peer's. Unless
//    both have worked, the link is TCP.
//
// So no write reaches a queue pair before it is ready. Frames may follow on the socket, so nothing
// is read ahead.
#include <poll.h>
#include <sys/socket.h>

#include "base/codec.h"
#include "base/timeouts/network.h"
#include "link/rdma/transport.h"

namespace ferry::link::rdma {
namespace {

using Offer = Address;

class Handshake final : public Link {
 public:
  Handshake(Fd socket, Transport& transport)
      : Link(std::move(socket)), transport_(transport), connection_(transport.make_connection()) {
    exchange(encode(connection_ ? connection_->address() : Offer{}));
  }

  std::size_t write(std::span<const ByteView> /*pieces*/) override { return 0; }
  bool has_room() override { return false; }
  bool in_memory() const override { return false; }
  std::uint32_t arm(bool /*wants_room*/) override { return POLLIN; }
  bool probe() override { return ++probes_ * timeouts::channel_probe < timeouts::rdma_handshake; }

  ReadResult read(Sink& /*sink*/, bool /*signalled*/) override {
    const MutableByteView missing = std::span(answer_).subspan(answer_bytes_read_);
    const ssize_t result = recv(socket(), missing.data(), missing.size(), MSG_DONTWAIT);
    if (result < 0 && errno == EAGAIN) return ReadResult::nothing;
    if (result <= 0) return ReadResult::ended;
    answer_bytes_read_ += result;
    if (answer_bytes_read_ < answer_.size()) return ReadResult::something;
    return std::exchange(has_offer_, true) ? on_verdict() : on_offer();
  }

  std::unique_ptr<Link> take_successor() override {
    if (!connection_) return make_tcp_link(take_socket());
    return make_rdma_link(take_socket(), transport_, std::move(connection_));
  }

 private:
  // The peer's answer is as long as the message. A new socket has room for both messages.
  void exchange(ByteView message) {
    if (!write_preface(message)) shutdown(socket(), SHUT_RDWR);
    answer_.resize(message.size());
    answer_bytes_read_ = 0;
  }

  ReadResult on_offer() {
    const Offer offer = decode<Offer>(answer_).value();
    if (offer.ring_bytes == 0 || (connection_ && offer.network != connection_->address().network))
      connection_.reset();
    if (!connection_) return ReadResult::replaced;
    if (!transport_.connect(*connection_, offer)) connection_.reset();
    exchange(encode(connection_ != nullptr));
    return ReadResult::something;
  }

  ReadResult on_verdict() {
    if (answer_[0] == std::byte{0}) connection_.reset();
    return ReadResult::replaced;
  }

  Transport& transport_;
  Transport::OwnedConnection connection_;  // null once the link is known to be TCP
  Bytes answer_;
  std::size_t answer_bytes_read_ = 0;
  bool has_offer_ = false;
  int probes_ = 0;
};

}  // namespace

std::unique_ptr<Link> make_handshake(Fd socket, Transport& transport) {
  return std::make_unique<Handshake>(std::move(socket), transport);
}

}  // namespace ferry::link::rdma
