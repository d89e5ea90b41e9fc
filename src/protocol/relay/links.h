// One rank's ends of its relayed links, as a state machine. Packets from the rank's port go in, and
// become events of the channels. What the channels write comes out as packets.
#pragma once

#include <deque>
#include <string>

#include "protocol/channel/channels.h"
#include "protocol/relay/packet.h"
#include "protocol/relay/routes.h"

namespace ferry::protocol::relay {

class Links {
 public:
  Links(channel::Channels& channels, Routes& routes, std::uint32_t size,
        std::pmr::memory_resource& memory);

  void tick(Instant now);
  Instant next_tick() const { return calls_ > 0 ? repeat_at_ : never; }

  // ---- From the channels, as channel::Host describes them.
  void call(const Dial& dial);
  std::size_t write(Rank peer, std::span<const ByteView> pieces);
  void probe(Rank peer);
  void close(Rank peer);  // also gives up a call, and does nothing if there is neither

  bool is_open(Rank peer) const { return !links_.empty() && links_[peer].state == State::open; }

  // ---- From the port.
  void on_packet(const Header& header, ByteView payload);
  ByteView unsent() const { return as_bytes(out_); }
  void sent(std::size_t bytes);  // may add to unsent()

  // The port has closed, and the channels must make no call until there is another.
  void end_all();

 private:
  enum class State : std::uint8_t { closed, calling, open };
  struct Link {
    std::uint64_t generation = 0;
    std::uint64_t received = 0;  // as this end has said in its call or its welcome
    std::uint64_t written_bytes = 0;
    std::uint64_t read_bytes = 0;
    State state = State::closed;
    bool is_overdue = false;  // the call was open at the last repeat
    bool is_waiting = false;  // true exactly if the peer is in waiting_
  };

  void on_call(const Header& call);
  void on_welcome(const Header& welcome);
  void on_data(const Header& header, ByteView payload);
  void begin(Rank peer, State state, std::uint64_t generation, std::uint64_t received);
  void set_state(Link& link, State state);
  void end(Rank peer);
  void say(Kind kind, Rank peer, std::uint64_t generation, std::uint64_t count = 0);
  void append(ByteView bytes);

  channel::Channels& channels_;
  Routes& routes_;
  const std::uint32_t size_;
  std::pmr::vector<Link> links_;   // by peer; empty until the first is used
  std::pmr::string out_;           // whole packets, but for what is sent of the first
  std::pmr::deque<Rank> waiting_;  // for room in out_, after a short write
  std::size_t calls_ = 0;          // the number of links in State::calling
  Instant repeat_at_;
};

}  // namespace ferry::protocol::relay
