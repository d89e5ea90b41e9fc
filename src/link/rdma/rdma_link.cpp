// A link between nodes on an RDMA connection. The transport polls the card for all links at once.
#include <poll.h>
#include <sys/socket.h>

#include <bit>

#include "base/timeouts/network.h"
#include "link/rdma/transport.h"

namespace ferry::link::rdma {
namespace {

// What the socket carries: how many writes its sender has made.
using WriteCount = std::uint64_t;

class RdmaLink final : public Link {
 public:
  RdmaLink(Fd socket, Transport& transport, Transport::OwnedConnection connection)
      : Link(std::move(socket)), transport_(transport), connection_(std::move(connection)) {}

  // The peer must see the end of the socket before its writes fail, or it would blame the fabric.
  ~RdmaLink() override { shutdown(socket(), SHUT_WR); }

  std::size_t write(std::span<const ByteView> pieces) override {
    return connection_->write(pieces);
  }
  ByteView last_write() const override { return connection_->last_write(); }
  bool has_room() override { return connection_->has_room(); }
  bool in_memory() const override { return true; }

  ReadResult read(Sink& sink, bool signalled) override {
    if (signalled || connection_->failure() != nullptr) look_at_socket();
    if (connection_->read(sink)) return ReadResult::something;
    if (hung_up_) return ReadResult::ended;
    if (connection_->failure() == nullptr) return ReadResult::nothing;
    transport_.on_failure(*connection_);
    return ReadResult::ended;
  }

  std::uint32_t arm(bool wants_room) override {
    const bool ready = connection_->has_input() || connection_->failure() != nullptr || hung_up_ ||
                       (wants_room && has_room());
    return ready ? 0 : POLLIN;
  }

  // A link without credit has nothing in flight, so only TCP can notice that the peer is gone.
  bool probe() override {
    tell_writes();
    return true;
  }

  // If another card has the peer's address, it may acknowledge writes that never reach the peer,
  // and a provider of libfabric may retry for ever. So the peer must hear of the writes another
  // way. A peer that is stopped, or has nothing to say, writes nothing and is not doubted.
  void tick() override {
    if (connection_->writes() != told_writes_) tell_writes();
    if (connection_->arrivals() < peers_writes_) transport_.poll_all();
    const std::uint64_t arrivals = connection_->arrivals();
    if (std::exchange(arrivals_at_tick_, arrivals) != arrivals || arrivals >= peers_writes_)
      silent_ticks_ = 0;
    else if (silent_ticks_++ * timeouts::channel_probe > timeouts::link_silence)
      connection_->fail_with(arrivals == 0
                                 ? "the peer's writes do not arrive; has another card its address?"
                                 : "the peer's writes no longer arrive");
  }

 private:
  void tell_writes() {
    const WriteCount count = connection_->writes();
    const ssize_t result = send(socket(), &count, sizeof count, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (result == sizeof count)
      told_writes_ = count;
    else if (result > 0)
      shutdown(socket(), SHUT_RDWR);
  }

  // The peer's last records may have arrived since the card was polled.
  void look_at_socket() {
    ssize_t result = 0;
    while ((result = recv(socket(), &count_[count_bytes_], count_.size() - count_bytes_,
                          MSG_DONTWAIT)) > 0) {
      count_bytes_ = (count_bytes_ + result) % count_.size();
      if (count_bytes_ == 0) peers_writes_ = std::bit_cast<WriteCount>(count_);
    }
    hung_up_ |= result == 0 || errno != EAGAIN;
    if (hung_up_) transport_.poll_all();
  }

  Transport& transport_;
  const Transport::OwnedConnection connection_;
  bool hung_up_ = false;
  WriteCount told_writes_ = 0;
  WriteCount peers_writes_ = 0;
  std::array<std::byte, sizeof(WriteCount)> count_{};  // the one that is being read
  std::size_t count_bytes_ = 0;
  std::uint64_t arrivals_at_tick_ = 0;
  int silent_ticks_ = 0;  // in a row, with writes missing and none arriving
};

}  // namespace

std::unique_ptr<Link> make_rdma_link(Fd socket, Transport& transport,
                                     Transport::OwnedConnection connection) {
  return std::make_unique<RdmaLink>(std::move(socket), transport, std::move(connection));
}

}  // namespace ferry::link::rdma
