// The decisions of one node's relay, as a state machine. Packets come in from the node's ranks,
// each of which has a port, and from other nodes, to each of which there is a trunk. They go out
// into a queue for each port and trunk, which the driver writes.
//
// A packet that cannot be queued is answered with `unreachable`. Its channel then takes a direct
// link, and resends. So finding a rank and judging a network are left to the directory.
#pragma once

#include <memory>
#include <unordered_map>
#include <unordered_set>
#include <utility>
#include <vector>

#include "base/time.h"
#include "protocol/relay/packet.h"

namespace ferry::protocol::relay {

class Switchboard {
 public:
  // A rank waits while the trunk that it has last filled holds this much, and still takes bytes.
  static constexpr std::size_t full_trunk_bytes = 1 * mebibyte;
  static constexpr std::size_t queue_bytes_max = 8 * mebibyte;
  // Beyond this, only short queues take packets.
  static constexpr std::size_t all_queues_bytes_max = 64 * mebibyte;
  static constexpr std::size_t short_queue_bytes = 64 * kibibyte;

  class Queue {
   public:
    ByteView bytes() const { return ByteView(bytes_).subspan(sent_bytes_); }

   private:
    friend Switchboard;
    Bytes bytes_;
    std::size_t sent_bytes_ = 0;  // at the front of bytes_; at most half of them
    Instant moved_at_;            // when it was last empty, or some of it was sent
  };

  Switchboard(NodeId self, std::uint32_t node_count, std::span<const NodeId> first_nodes);

  // Other events are taken to happen at the time of the last tick.
  void tick(Instant now) { now_ = now; }

  // ---- This node's ranks.
  void open_port(Rank rank, Epoch epoch, std::uint32_t program);  // replaces an older one
  void close_port(Rank rank);
  void set_held(Rank rank, bool is_held);  // for a move, after which it can be reached again
  void departed(Rank rank, Location location);
  void learn(Rank rank, Location location);

  // When to read the port again, unless a trunk takes bytes earlier. At most now, if it may be
  // read.
  Instant port_waits_until(Rank rank) const;
  void from_port(Rank rank, Header header, ByteView payload);

  // ---- Other nodes. Answer each wanted trunk with one of the next two calls.
  std::vector<NodeId> take_wanted_trunks() { return std::exchange(wanted_trunks_, {}); }
  void trunk_opened(NodeId node);
  void trunk_ended(NodeId node, bool has_failed);
  void from_trunk(const Header& header, ByteView payload);

  // ---- What is to be written. The port or trunk must be open.
  Queue& port_queue(Rank rank) { return ports_[rank]->queue; }
  Queue& trunk_queue(NodeId node) { return trunks_[node].queue; }
  void sent(Queue& queue, std::size_t bytes);

 private:
  struct Port {
    Epoch epoch = 0;
    std::uint32_t program = 0;
    NodeId filled_trunk = 0;  // the last that was full after a packet from this port
    Queue queue;
  };
  struct Trunk {
    enum class State : std::uint8_t { closed, wanted, open } state = State::closed;
    Instant opened_at;
    Instant avoided_until = Instant::min();
    Queue queue;  // empty while it is closed, and none of it is sent unless it is open
  };

  void route(const Header& header, ByteView payload);
  void deliver(Header header, ByteView payload);
  bool push_to_trunk(NodeId node, const Header& header, ByteView payload);
  bool push(Queue& queue, const Header& header, ByteView payload);
  void bounce(const Header& header, Kind answer);
  bool is_searched_for(Rank rank);

  const NodeId self_;
  Instant now_;
  std::vector<Location> locations_;           // by rank; epochs only rise
  std::vector<std::unique_ptr<Port>> ports_;  // by rank
  std::vector<Trunk> trunks_;                 // by node
  std::vector<NodeId> wanted_trunks_;
  std::unordered_set<Rank> held_;
  std::unordered_map<Rank, Instant> searches_;  // when each began; erased by news of that rank
  std::size_t queued_bytes_ = 0;                // in all queues
};

}  // namespace ferry::protocol::relay
