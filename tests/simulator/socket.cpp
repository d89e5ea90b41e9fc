#include "simulator/socket.h"

#include <array>
#include <utility>

namespace ferry::simulator {
namespace {

constexpr Duration silence_max = 5s;  // as net::fail_when_silent() is told
constexpr Duration retransmission = 400ms;

}  // namespace

struct Socket::Connection : std::enable_shared_from_this<Connection> {
  struct End {
    NodeId node = 0;
    Bytes unsent;
    Bytes unread;
    Opening opening;  // that this end wrote
    bool closed = false;
    bool hears_no_more = false;
    bool vanished = false;  // without a word to the other end
    bool probes = false;
    bool in_flight = false;
    bool wants_room = false;
    std::shared_ptr<Actor> owner;
    Task on_ready;
  };

  explicit Connection(Network& medium) : network(medium) {}

  void notify(int side) {
    const std::shared_ptr<Actor> owner = ends[side].owner;
    if (!owner) return;
    owner->after(0s, [self = shared_from_this(), side, watcher = owner.get()] {
      if (self->ends[side].owner.get() == watcher) Task{self->ends[side].on_ready}();
    });
  }

  void transmit(int side) {
    if (std::exchange(ends[side].in_flight, true)) return;
    deliver_after(network.latency(), side, 0s);
  }

  void deliver_after(Duration delay, int side, Duration stuck) {
    network.stage.scheduler.after(
        delay, [self = shared_from_this(), side, stuck] { self->deliver(side, stuck); });
  }

  void deliver(int side, Duration stuck) {
    End& from = ends[side];
    End& to = ends[1 - side];
    if (!network.passes(from.node, to.node)) {
      if (stuck >= silence_max) return give_up(side);
      return deliver_after(retransmission, side, stuck + retransmission);
    }
    from.in_flight = false;
    if (to.vanished) return reset();
    if (to.hears_no_more || from.vanished) return;
    Dice& dice = network.stage.dice;
    const bool in_part = network.jitter > 0s && !from.unsent.empty() && dice.percent(30);
    const auto end =
        in_part ? from.unsent.begin() + dice.below(from.unsent.size()) : from.unsent.end();
    to.unread.insert(to.unread.end(), from.unsent.begin(), end);
    from.unsent.erase(from.unsent.begin(), end);
    to.hears_no_more = from.closed && from.unsent.empty();
    if (!from.unsent.empty()) transmit(side);
    notify(1 - side);
  }

  // A writer without room has bytes that its kernel keeps trying to send, which is a probe too.
  void give_up(int side) {
    ends[side].vanished = ends[side].hears_no_more = true;
    notify(side);
    if (ends[1 - side].probes || ends[1 - side].wants_room) reset();
  }

  // Each end finds out in its own time.
  void reset() {
    for (const int side : {0, 1}) {
      ends[side].hears_no_more = true;
      network.stage.scheduler.after(network.latency(),
                                    [self = shared_from_this(), side] { self->notify(side); });
    }
  }

  Network& network;
  std::array<End, 2> ends;
};

std::pair<SocketPointer, SocketPointer> Socket::connect(Network& network, NodeId from, NodeId to) {
  const auto connection = std::make_shared<Connection>(network);
  connection->ends[0].node = from;
  connection->ends[0].probes = true;
  connection->ends[1].node = to;
  return {std::make_shared<Socket>(connection, 0), std::make_shared<Socket>(connection, 1)};
}

Socket::~Socket() {
  Connection::End& mine = connection_->ends[side_];
  Network& network = connection_->network;
  mine.closed = true;
  mine.owner.reset();
  mine.on_ready = nullptr;
  if (network.power[mine.node] == Power::off) {
    mine.unsent.clear();
    mine.closed = false;
    network.stage.scheduler.after(
        silence_max, [connection = connection_, side = side_] { connection->give_up(side); });
    return;
  }
  if (!mine.unread.empty()) mine.unsent.clear();  // TCP sends a reset, and not the rest
  connection_->transmit(side_);
}

void Socket::watch(const std::shared_ptr<Actor>& owner, Task on_ready) {
  Connection::End& mine = connection_->ends[side_];
  mine.owner = owner;
  mine.on_ready = std::move(on_ready);
  if (!mine.unread.empty() || mine.hears_no_more) connection_->notify(side_);
}

std::size_t Socket::write(ByteView bytes) {
  Connection::End& mine = connection_->ends[side_];
  const std::size_t buffered = mine.unsent.size() + connection_->ends[1 - side_].unread.size();
  const ByteView taken =
      bytes.first(std::min(bytes.size(), connection_->network.socket_buffer_bytes - buffered));
  mine.wants_room |= taken.size() < bytes.size();
  mine.unsent.insert(mine.unsent.end(), taken.begin(), taken.end());
  if (!taken.empty() || connection_->ends[1 - side_].vanished) connection_->transmit(side_);
  return taken.size();
}

Bytes Socket::read(std::size_t bytes_max) {
  Bytes& unread = connection_->ends[side_].unread;
  const auto end = unread.begin() + std::ptrdiff_t(std::min(bytes_max, unread.size()));
  Bytes bytes(unread.begin(), end);
  unread.erase(unread.begin(), end);
  if (!bytes.empty() && std::exchange(connection_->ends[1 - side_].wants_room, false)) {
    connection_->notify(1 - side_);
  }
  return bytes;
}

bool Socket::at_end() const {
  const Connection::End& mine = connection_->ends[side_];
  return mine.hears_no_more && mine.unread.empty();
}

void Socket::reset() {
  connection_->reset();
}

void Socket::stop_probing() {
  connection_->ends[side_].probes = false;
}

void Socket::write_opening(const Opening& opening) {
  if (omits_opening_) return;
  ++connection_->network.stage.tally["control: hellos and answers"];
  connection_->ends[side_].opening = opening;
  write(as_bytes("F"));
}

std::optional<Socket::Opening> Socket::read_opening() {
  if (read(1).empty()) return std::nullopt;
  return connection_->ends[1 - side_].opening;
}

}  // namespace ferry::simulator
