#include "protocol/relay/switchboard.h"

#include "base/check.h"
#include "base/timeouts/relay.h"

namespace ferry::protocol::relay {
namespace {

// An empty queue keeps this much memory, which holds the halos of one step.
constexpr std::size_t spare_bytes_max = 256 * kibibyte;

}  // namespace

Switchboard::Switchboard(NodeId self, std::uint32_t node_count, std::span<const NodeId> first_nodes)
    : self_(self), ports_(first_nodes.size()), trunks_(node_count) {
  for (const NodeId node : first_nodes) locations_.push_back({node, 0});
}

void Switchboard::open_port(Rank rank, Epoch epoch, std::uint32_t program) {
  close_port(rank);
  learn(rank, {self_, epoch});
  ports_[rank] = std::make_unique<Port>(Port{epoch, program, self_, {}});
}

void Switchboard::close_port(Rank rank) {
  if (const auto port = std::move(ports_[rank])) queued_bytes_ -= port->queue.bytes().size();
}

void Switchboard::set_held(Rank rank, bool is_held) {
  held_.erase(rank);
  if (is_held) held_.insert(rank);
}

// This node may soon lose power, and packets that were then sent to it would wait for TCP to give
// up.
void Switchboard::departed(Rank rank, Location location) {
  learn(rank, location);
  set_held(rank, false);
  const Header news{.kind = Kind::moved,
                    .from = rank,
                    .node = location.node,
                    .epoch = static_cast<std::uint32_t>(location.epoch)};
  for (Trunk& trunk : trunks_) {
    if (trunk.state == Trunk::State::open) push(trunk.queue, news, {});
  }
}

void Switchboard::learn(Rank rank, Location location) {
  if (rank >= locations_.size() || location.node >= trunks_.size()) return;
  if (location.epoch <= locations_[rank].epoch) return;
  locations_[rank] = location;
  searches_.erase(rank);
  if (location.node == self_)
    searches_[rank] = now_;  // nobody need dial while it asks for its port
}

Instant Switchboard::port_waits_until(Rank rank) const {
  const Queue& queue = trunks_[ports_[rank]->filled_trunk].queue;
  return queue.bytes().size() < full_trunk_bytes ? now_ : queue.moved_at_ + timeouts::trunk_stall;
}

void Switchboard::from_port(Rank rank, Header header, ByteView payload) {
  if (header.to >= ports_.size() || header.kind > Kind::close) return;
  Port& port = *ports_[rank];
  header.from = rank;
  header.node = self_;
  header.epoch = static_cast<std::uint32_t>(port.epoch);
  header.program = port.program;
  route(header, payload);
  const NodeId node = locations_[header.to].node;
  if (trunks_[node].queue.bytes().size() >= full_trunk_bytes) port.filled_trunk = node;
}

// A packet never crosses two trunks, so a node that its ranks have left has nothing to forward.
void Switchboard::from_trunk(const Header& header, ByteView payload) {
  if (header.to >= ports_.size() || header.from >= ports_.size()) return;
  learn(header.from, {header.node, header.epoch});
  if (header.kind < Kind::moved) deliver(header, payload);
}

void Switchboard::route(const Header& header, ByteView payload) {
  const NodeId node = locations_[header.to].node;
  if (node == self_) return deliver(header, payload);
  if (!push_to_trunk(node, header, payload)) bounce(header, Kind::unreachable);
}

void Switchboard::deliver(Header header, ByteView payload) {
  Port* const port = ports_[header.to].get();
  if (port == nullptr || port->program != header.program)
    return bounce(header, held_.contains(header.to) ? Kind::close : Kind::unreachable);
  if (header.kind == Kind::unreachable && is_searched_for(header.from)) header.kind = Kind::close;
  if (!push(port->queue, header, payload)) bounce(header, Kind::unreachable);
}

// The first rank to get this answer begins the search, by its dial.
bool Switchboard::is_searched_for(Rank rank) {
  const auto [search, is_new] = searches_.try_emplace(rank, now_);
  const Duration age = now_ - search->second;
  if (age >= timeouts::relay_search + timeouts::relay_search_failed) search->second = now_;
  return !is_new && age < timeouts::relay_search;
}

void Switchboard::bounce(const Header& header, Kind answer) {
  if (!header.gets_answer()) return;
  const Location known = locations_[header.to];
  route({.kind = answer,
         .to = header.from,
         .generation = header.generation,
         .from = header.to,
         .node = known.node,
         .epoch = static_cast<std::uint32_t>(known.epoch),
         .program = header.program},
        {});
}

bool Switchboard::push_to_trunk(NodeId node, const Header& header, ByteView payload) {
  Trunk& trunk = trunks_[node];
  if (trunk.state == Trunk::State::closed) {
    if (now_ < trunk.avoided_until || !header.gets_answer()) return false;
    trunk.state = Trunk::State::wanted;
    wanted_trunks_.push_back(node);
  }
  return push(trunk.queue, header, payload);
}

bool Switchboard::push(Queue& queue, const Header& header, ByteView payload) {
  const std::size_t waiting = queue.bytes().size();
  if (waiting >= (queued_bytes_ < all_queues_bytes_max ? queue_bytes_max : short_queue_bytes))
    return false;
  if (waiting == 0) queue.moved_at_ = now_;
  for (const ByteView part : {header.bytes(), payload})
    queue.bytes_.insert(queue.bytes_.end(), part.begin(), part.end());
  queued_bytes_ += sizeof header + payload.size();
  return true;
}

void Switchboard::sent(Queue& queue, std::size_t bytes) {
  if (bytes == 0) return;
  queued_bytes_ -= bytes;
  queue.sent_bytes_ += bytes;
  queue.moved_at_ = now_;
  Bytes& all = queue.bytes_;
  if (2 * queue.sent_bytes_ <= all.size()) return;
  const auto gone = static_cast<std::ptrdiff_t>(std::exchange(queue.sent_bytes_, 0));
  all.erase(all.begin(), all.begin() + gone);
  if (all.empty() && all.capacity() > spare_bytes_max) all = Bytes();
}

void Switchboard::trunk_opened(NodeId node) {
  trunks_[node].state = Trunk::State::open;
  trunks_[node].opened_at = now_;
}

// What a trunk that was open has lost is found out by the ranks.
void Switchboard::trunk_ended(NodeId node, bool has_failed) {
  const Trunk ended = std::exchange(trunks_[node], {});
  queued_bytes_ -= ended.queue.bytes().size();
  if (has_failed || now_ - ended.opened_at < timeouts::trunk_life_min)
    trunks_[node].avoided_until = now_ + timeouts::trunk_avoided;
  if (ended.state == Trunk::State::open) return;
  const auto refuse = [this](const Header& header, ByteView) { bounce(header, Kind::unreachable); };
  FERRY_CHECK(PacketReader().read(ended.queue.bytes(), refuse));
}

}  // namespace ferry::protocol::relay
