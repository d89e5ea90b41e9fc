// A link between nodes on an RDMA connection. The transport polls the card for all links at once.
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/timeouts/network.h"
#include "link/rdma/transport.h"

namespace ferry::link::rdma {
namespace {

// What the socket carries, a byte at a time.
constexpr char probe_mark = 0;
constexpr char written_mark = 1;  // once: its sender has written to the queue pair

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
    tell(probe_mark);
    return true;
  }

  // If another card has the peer's address, it may acknowledge writes that never reach the peer. So
  // the peer must hear of them another way. A peer that is stopped, or has nothing to say, writes
  // nothing and is not doubted.
  void tick() override {
    if (connection_->has_written() && !has_told_written_) has_told_written_ = tell(written_mark);
    if (!peer_has_written_ || connection_->has_heard()) return;
    transport_.poll_all();
    if (!connection_->has_heard() &&
        silent_ticks_++ * timeouts::channel_probe > timeouts::link_silence)
      connection_->fail_with("the peer's writes do not arrive; has another card its address?");
  }

 private:
  bool tell(char mark) { return send(socket(), &mark, 1, MSG_NOSIGNAL | MSG_DONTWAIT) == 1; }

  // The peer's last records may have arrived since the card was polled.
  void look_at_socket() {
    std::array<char, 64> marks;
    ssize_t result = 0;
    while ((result = recv(socket(), marks.data(), marks.size(), MSG_DONTWAIT)) > 0)
      peer_has_written_ |= std::ranges::count(std::span(marks).first(result), written_mark) > 0;
    hung_up_ |= result == 0 || errno != EAGAIN;
    if (hung_up_) transport_.poll_all();
  }

  Transport& transport_;
  const Transport::OwnedConnection connection_;
  bool hung_up_ = false;
  bool has_told_written_ = false;
  bool peer_has_written_ = false;
  int silent_ticks_ = 0;  // since peer_has_written_
};

}  // namespace

std::unique_ptr<Link> make_rdma_link(Fd socket, Transport& transport,
                                     Transport::OwnedConnection connection) {
  return std::make_unique<RdmaLink>(std::move(socket), transport, std::move(connection));
}

}  // namespace ferry::link::rdma
