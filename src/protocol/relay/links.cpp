#include "protocol/relay/links.h"

#include "base/timeouts/relay.h"

namespace ferry::protocol::relay {
namespace {

// Beyond this much, data waits in the channels.
constexpr std::size_t unsent_data_bytes_max = 32 * kibibyte;
// Room for a call, its repeat, a welcome and a close of each link. More are dropped, as a relay
// might.
constexpr std::size_t unsent_bytes_per_peer = 4 * sizeof(Header);

}  // namespace

Links::Links(channel::Channels& channels, Routes& routes, std::uint32_t size,
             std::pmr::memory_resource& memory)
    : channels_(channels),
      routes_(routes),
      size_(size),
      links_(&memory),
      out_(&memory),
      waiting_(&memory) {}

void Links::tick(Instant now) {
  if (now < next_tick()) return;
  repeat_at_ = now + timeouts::relayed_call_repeat;
  if (!out_.empty()) return;
  for (Rank peer = 0; peer < size_; ++peer) {
    Link& link = links_[peer];
    if (link.state == State::calling && std::exchange(link.is_overdue, true))
      say(Kind::call, peer, link.generation, link.received);
  }
}

void Links::call(const Dial& dial) {
  begin(dial.peer, State::calling, dial.greeting.generation, dial.greeting.received);
  say(Kind::call, dial.peer, dial.greeting.generation, dial.greeting.received);
}

void Links::begin(Rank peer, State state, std::uint64_t generation, std::uint64_t received) {
  links_.resize(size_);
  Link& link = links_[peer];
  set_state(link, state);
  link = {.generation = generation,
          .received = received,
          .state = state,
          .is_waiting = link.is_waiting};
}

void Links::set_state(Link& link, State state) {
  calls_ += (state == State::calling) - (link.state == State::calling);
  link.state = state;
}

std::size_t Links::write(Rank peer, std::span<const ByteView> pieces) {
  Link& link = links_[peer];
  const std::size_t offered = total_bytes(pieces);
  const std::size_t taken =
      out_.size() < unsent_data_bytes_max ? std::min(offered, unsent_data_bytes_max) : 0;
  std::size_t left = taken;
  std::size_t left_in_packet = 0;
  for (ByteView piece : pieces) {
    while (!piece.empty() && left > 0) {
      if (left_in_packet == 0) {
        left_in_packet = std::min(left, payload_bytes_max);
        const auto bytes = static_cast<std::uint16_t>(left_in_packet);
        append(Header{Kind::data, bytes, peer, link.generation, link.written_bytes}.bytes());
        link.written_bytes += bytes;
      }
      const std::size_t step = std::min(piece.size(), left_in_packet);
      append(piece.first(step));
      piece = piece.subspan(step);
      left_in_packet -= step;
      left -= step;
    }
  }
  if (taken < offered && !std::exchange(link.is_waiting, true)) waiting_.push_back(peer);
  return taken;
}

// Only an answer shows that the peer's last bytes are lost, such as an acknowledgement.
void Links::probe(Rank peer) {
  say(Kind::probe, peer, links_[peer].generation, links_[peer].written_bytes);
}

void Links::close(Rank peer) {
  if (links_.empty() || links_[peer].state == State::closed) return;
  set_state(links_[peer], State::closed);
  say(Kind::close, peer, links_[peer].generation);
}

void Links::sent(std::size_t bytes) {
  out_.erase(0, bytes);
  while (!waiting_.empty() && out_.size() < unsent_data_bytes_max) {
    const Rank peer = waiting_.front();
    waiting_.pop_front();
    links_[peer].is_waiting = false;
    if (is_open(peer)) channels_.writable(peer);
  }
}

void Links::on_packet(const Header& header, ByteView payload) {
  const Rank peer = header.from;
  if (peer >= size_) return;
  if (header.kind == Kind::call) return on_call(header);
  if (links_.empty() || links_[peer].state == State::closed ||
      links_[peer].generation != header.generation) {
    if (header.gets_answer()) say(Kind::close, peer, header.generation);
    return;
  }
  if (header.kind == Kind::welcome) return on_welcome(header);
  if (header.gets_answer()) return on_data(header, payload);
  if (header.kind == Kind::unreachable) routes_.choose(peer, /*is_relayed=*/false);
  end(peer);
}

void Links::on_call(const Header& call) {
  const Rank peer = call.from;
  const bool is_repeat = is_open(peer) && links_[peer].generation == call.generation;
  if (is_repeat) return say(Kind::welcome, peer, call.generation, links_[peer].received);
  const std::optional<Welcome> welcome =
      channels_.on_incoming({peer, {call.generation, call.count}}, /*is_relayed=*/true);
  if (!welcome) return say(Kind::close, peer, call.generation);
  begin(peer, State::open, call.generation, welcome->received);
  say(Kind::welcome, peer, call.generation, welcome->received);
  routes_.note_link(peer, call.node, /*is_relayed=*/true);
  channels_.writable(peer);
}

void Links::on_welcome(const Header& welcome) {
  const Rank peer = welcome.from;
  if (is_open(peer)) return;
  if (!channels_.on_connected({peer, welcome.generation, welcome.count})) return close(peer);
  set_state(links_[peer], State::open);
  routes_.note_link(peer, welcome.node, /*is_relayed=*/true);
  channels_.writable(peer);
}

void Links::on_data(const Header& header, ByteView payload) {
  const Rank peer = header.from;
  Link& link = links_[peer];
  if (link.state != State::open || header.count != link.read_bytes) {
    say(Kind::close, peer, link.generation);
    return end(peer);
  }
  if (header.kind == Kind::probe) say(Kind::data, peer, link.generation, link.written_bytes);
  link.read_bytes += payload.size();
  channels_.arrived(peer, payload);
}

void Links::end(Rank peer) {
  const bool was_open = is_open(peer);
  set_state(links_[peer], State::closed);
  if (was_open) return channels_.link_broke(peer);
  channels_.on_dial_failed({peer, links_[peer].generation});
}

void Links::end_all() {
  for (Rank peer = 0; peer < links_.size(); ++peer) {
    if (links_[peer].state != State::closed) end(peer);
  }
  sent(out_.size());
}

void Links::say(Kind kind, Rank peer, std::uint64_t generation, std::uint64_t count) {
  if (out_.size() < 3 * unsent_data_bytes_max + size_ * unsent_bytes_per_peer)
    append(Header{kind, 0, peer, generation, count}.bytes());
}

void Links::append(ByteView bytes) {
  out_ += as_text(bytes);
}

}  // namespace ferry::protocol::relay
