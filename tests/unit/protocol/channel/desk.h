// One rank's channels with a host that only keeps notes, for tests that play agent and link by
// hand.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "protocol/channel/channels.h"

namespace ferry::protocol::channel {

class Desk final : public Host {
 public:
  explicit Desk(Rank own_rank, const Limits& limits = {})
      : rank(own_rank), channels(own_rank, 8, *this, limits) {
    channels.tick(now);
  }

  void send(Rank peer, std::string_view text) {
    channels.send({.peer = peer, .may_stay = lets_stay}, as_bytes(outgoing_.emplace_back(text)),
                  nullptr);
  }

  void wait(Duration duration) {
    const Instant until = now + duration;
    while (channels.next_tick() <= until) channels.tick(now = std::max(now, channels.next_tick()));
    channels.tick(now = until);
  }

  // Removes the oldest message of that kind to the agent.
  template <class Message>
  std::optional<Message> take() {
    for (auto each = told_.begin(); each != told_.end(); ++each) {
      if (!std::holds_alternative<Message>(*each)) continue;
      const Message message = std::get<Message>(*each);
      told_.erase(each);
      return message;
    }
    return std::nullopt;
  }

  // In the order in which they were announced. A message that was offered lands later.
  const std::deque<std::string>& announced() const { return incoming_; }

  void tell_agent(const FromRank& message) override { told_.push_back(message); }
  void close_link(Rank peer) override { open[peer] = false; }
  void sent(std::uint8_t /*lane*/, void* /*context*/) override { ++completed_sends; }
  bool crowded() const override { return is_crowded; }
  void landed(void* token) override { inbox.push_back(*static_cast<std::string*>(token)); }

  std::size_t write(Rank peer, std::span<const ByteView> pieces) override {
    const std::size_t before = wire[peer].size();
    for (const ByteView piece : pieces) wire[peer] += as_text(piece);
    wire[peer].resize(std::min(wire[peer].size(), wire_bytes_max));
    return wire[peer].size() - before;
  }

  bool detour(const DetourAddress& address, std::span<const ByteView> frame) override {
    if (!takes_detours) return false;
    std::string& bytes = detours.emplace_back(address, "").second;
    for (const ByteView piece : frame) bytes += as_text(piece);
    return true;
  }
  void bundle_arrived(ByteView bundle) override { bundles.emplace_back(as_text(bundle)); }

  ReceiveTarget arriving(const Envelope& /*envelope*/, std::size_t bytes) override {
    std::string& text = incoming_.emplace_back(discards ? 0 : bytes, '?');
    return {std::as_writable_bytes(std::span(text)), &text};
  }

  void offered(const Envelope& envelope, std::size_t bytes, std::uint64_t offer) override {
    ++offers;
    if (accepts) channels.accept(envelope.peer, offer, arriving(envelope, bytes));
  }

  const Rank rank;
  Instant now = Instant() + 1h;
  std::map<Rank, std::string> wire;  // written and not yet carried
  std::map<Rank, bool> open;
  std::size_t wire_bytes_max = SIZE_MAX;
  std::vector<std::string> inbox;
  std::size_t completed_sends = 0;
  std::size_t offers = 0;
  bool is_crowded = false;
  bool lets_stay = false;
  bool accepts = true;
  bool discards = false;
  bool takes_detours = false;
  std::vector<std::pair<DetourAddress, std::string>> detours;  // taken and not yet carried
  std::vector<std::string> bundles;                            // that have arrived
  Channels channels;

 private:
  std::deque<FromRank> told_;
  std::deque<std::string> outgoing_;
  std::deque<std::string> incoming_;
};

inline void plug_in(Desk& desk, Rank peer) {
  desk.wire[peer].clear();
  desk.open[peer] = true;
  desk.channels.writable(peer);
}

// Returns whether the callee took the call.
inline bool put_through(Desk& caller, const Dial& dial, Desk& callee) {
  const std::uint64_t generation = dial.greeting.generation;
  const std::optional<Welcome> welcome = callee.channels.on_incoming({caller.rank, dial.greeting});
  if (!welcome) {
    caller.channels.on_dial_failed({callee.rank, generation});
    return false;
  }
  plug_in(callee, caller.rank);
  if (caller.channels.on_connected({callee.rank, generation, welcome->received})) {
    plug_in(caller, callee.rank);
  }
  return true;
}

inline void connect(Desk& caller, Desk& callee) {
  ASSERT_TRUE(put_through(caller, caller.take<Dial>().value(), callee));
}

inline void carry(Desk& from, Desk& to, std::size_t bytes_max = SIZE_MAX) {
  const std::string bytes = from.wire[to.rank].substr(0, bytes_max);
  from.wire[to.rank].erase(0, bytes.size());
  if (to.open[from.rank]) to.channels.arrived(from.rank, as_bytes(bytes));
  if (from.open[to.rank]) from.channels.writable(to.rank);
}

inline void carry_all(Desk& one, Desk& other) {
  while (!one.wire[other.rank].empty() || !other.wire[one.rank].empty()) {
    carry(one, other);
    carry(other, one);
  }
}

inline void break_link(Desk& one, Desk& other) {
  one.channels.link_broke(other.rank);
  other.channels.link_broke(one.rank);
}

// Gives the two a link that has been used, and nothing under way.
inline void acquaint(Desk& caller, Desk& callee) {
  caller.send(callee.rank, "hello");
  connect(caller, callee);
  carry(caller, callee);
  callee.channels.settle();
  carry(callee, caller);
  callee.inbox.clear();
  caller.completed_sends = 0;
}

using Texts = std::vector<std::string>;

}  // namespace ferry::protocol::channel
