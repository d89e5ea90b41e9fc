#include "net/mesh.h"

#include <algorithm>

#include "base/log.h"
#include "base/timeouts/network.h"
#include "net/handshake.h"

namespace ferry::net {
namespace {

// A root that misses ranks asks every node in turn, and must not stay connected to them all.
constexpr std::size_t peers_until_crowded = 48;

constexpr std::size_t backlog_bytes_max = 32 * mebibyte;

}  // namespace

// When two nodes dial each other at once both connections stay, and each node writes to one.
struct Mesh::Peer {
  std::shared_ptr<Connection> dialed;
  std::shared_ptr<Connection> adopted;
  Incarnation caller = 0;  // of `adopted`
  Connection* sender = nullptr;
  Pending dialing;
  std::vector<std::pair<Topic, Bytes>> backlog;  // until there is a sender
  std::size_t backlog_bytes = 0;
  Instant last_used = Clock::now();
};

Mesh::Mesh(Loop& loop, Credentials credentials, NodeId self, std::vector<Address> addresses,
           Incarnation incarnation)
    : loop_(loop),
      credentials_(credentials),
      self_(self),
      incarnation_(incarnation),
      addresses_(std::move(addresses)),
      sweep_(loop),
      thinning_(loop) {
  sweep_.every(timeouts::mesh_sweep_interval, [this] { close_idle_connections(); });
}

Mesh::~Mesh() = default;

void Mesh::on_trouble(std::function<void(NodeId, const Error&)> handle) {
  trouble_handlers_.push_back(std::move(handle));
}

void Mesh::send_bytes(NodeId to, Topic topic, Bytes message) {
  if (to == self_) {
    return loop_.post([weak = std::weak_ptr(alive_), topic, message = std::move(message)] {
      if (Mesh* mesh = weak.expired() ? nullptr : *weak.lock()) {
        mesh->deliver(mesh->self_, topic, message);
      }
    });
  }
  if (to >= addresses_.size() && !connected_to(to)) return;
  Peer& peer = use(to);
  if (peer.sender != nullptr) return peer.sender->send_bytes(topic, message);
  if (peer.backlog_bytes > backlog_bytes_max) return;
  peer.backlog_bytes += message.size();
  peer.backlog.emplace_back(topic, std::move(message));
  if (!peer.dialing) dial(to, peer);
}

Mesh::Peer& Mesh::use(NodeId node) {
  auto& peer = peers_[node];
  if (!peer) {
    peer = std::make_unique<Peer>();
    thin_out_soon();
  }
  peer->last_used = Clock::now();
  return *peer;
}

void Mesh::dial(NodeId node, Peer& peer) {
  const auto on_answer = [this, node, &peer](Result<TlsSocket> socket) {
    peer.dialing.reset();
    if (!socket) return drop(node, nullptr, socket.error());
    peer.dialed = Connection::make(loop_, std::move(*socket));
    serve(node, peer, *peer.dialed);
  };
  // After a broken connection, use small packets. A wrong MTU would break each new connection too,
  // and these connections carry little data.
  const Packets packets = troubled_.contains(node) ? Packets::small : Packets::usual;
  peer.dialing =
      call(loop_, addresses_[node], credentials_, {Introduction::Role::node, self_, incarnation_},
           timeouts::mesh_dial, on_answer, packets);
}

void Mesh::adopt(NodeId caller, std::shared_ptr<Connection> connection, Incarnation incarnation) {
  if (caller == self_ || (caller >= addresses_.size() && caller != launcher_node)) return;
  if (!has_room_for(caller)) return;
  Peer& peer = use(caller);
  // A caller dials again only when it has given up on its last connection.
  if (peer.sender == peer.adopted.get()) peer.sender = nullptr;
  peer.adopted = std::move(connection);
  peer.caller = incarnation;
  serve(caller, peer, *peer.adopted);
}

void Mesh::disconnect(NodeId node, Incarnation incarnation) {
  // Its successor may have another IP address. The answer is kept although nobody waits for it.
  if (node < addresses_.size()) std::ignore = find_ip(loop_, addresses_[node], [](const auto&) {});
  const auto found = peers_.find(node);
  if (found == peers_.end() || !found->second->adopted || found->second->caller != incarnation)
    return;
  drop(node, found->second->adopted.get(), {"its agent has been replaced"});
}

void Mesh::readdress(NodeId node, Address address) {
  addresses_.at(node) = std::move(address);
  peers_.erase(node);
  troubled_.erase(node);
}

// After a stall of the whole network, every node calls the root. Callers that are refused find
// other parents. Earlier callers, which include the root's children, keep their connections.
bool Mesh::has_room_for(NodeId caller) const {
  const auto has_called = [](const auto& entry) { return entry.second->adopted != nullptr; };
  return caller == launcher_node || peers_.contains(caller) ||
         std::ranges::count_if(peers_, has_called) < callers_max;
}

void Mesh::serve(NodeId node, Peer& peer, Connection& connection) {
  connection.start(
      [this, node](Topic topic, ByteView message) {
        heard_at_ = use(node).last_used;
        deliver(node, topic, message);
      },
      [this, node, &connection](const Error& error) { drop(node, &connection, error); });
  if (peer.sender == nullptr) peer.sender = &connection;
  for (const auto& [topic, message] : std::exchange(peer.backlog, {})) {
    peer.sender->send_bytes(topic, message);
  }
  peer.backlog_bytes = 0;
}

void Mesh::deliver(NodeId from, Topic topic, ByteView message) {
  const auto subscriber = subscribers_.find(topic);
  if (subscriber != subscribers_.end()) subscriber->second(from, message);
}

void Mesh::drop(NodeId node, const Connection* connection, const Error& error) {
  Peer& peer = *peers_.at(node);
  const bool was_sender = peer.sender == connection;
  const bool was_in_use = Clock::now() - peer.last_used < timeouts::mesh_idle / 2;
  if (peer.dialed.get() == connection) peer.dialed.reset();
  if (peer.adopted.get() == connection) peer.adopted.reset();
  if (was_sender) peer.sender = peer.dialed ? peer.dialed.get() : peer.adopted.get();
  if (peer.sender == nullptr && !peer.dialing) peers_.erase(node);
  if (connection != nullptr && was_in_use) troubled_.insert(node);
  if (was_sender && was_in_use) report_trouble(node, error);
}

void Mesh::report_trouble(NodeId node, const Error& error) {
  log_debug("mesh: node {}: {}", node, error.message);
  const std::weak_ptr alive = alive_;
  for (const auto& handle : std::vector(trouble_handlers_)) {
    if (!alive.expired()) handle(node, error);
  }
}

void Mesh::close_idle_connections() {
  std::erase_if(peers_, [now = Clock::now()](const auto& entry) {
    return now - entry.second->last_used > timeouts::mesh_idle;
  });
}

void Mesh::thin_out_soon() {
  if (peers_.size() <= peers_until_crowded || std::exchange(thinning_due_, true)) return;
  thinning_.after(timeouts::mesh_trim_delay, [this] {
    thinning_due_ = false;
    std::erase_if(peers_, [this, now = Clock::now()](const auto& entry) {
      const auto& [node, peer] = entry;
      return now - peer->last_used > timeouts::mesh_idle_when_crowded && queued_bytes(node) == 0 &&
             node != launcher_node;
    });
    thin_out_soon();
  });
}

bool Mesh::connected_to(NodeId node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second->sender != nullptr;
}

std::size_t Mesh::queued_bytes(NodeId to) const {
  const auto found = peers_.find(to);
  if (found == peers_.end()) return 0;
  const Peer& peer = *found->second;
  return peer.sender != nullptr ? peer.sender->queued_bytes() : peer.backlog_bytes;
}

}  // namespace ferry::net
