// Sending. A message is written to the link straight from the sender's buffer. A resend would need
// a copy, which is made afterwards. A small message is copied at once. A larger message is copied
// only if the program waits for its buffer before the acknowledgement arrives.
#include "protocol/channel/channels.h"

namespace ferry::protocol::channel {
namespace {

constexpr std::size_t copy_at_once_bytes_max = 4 * kibibyte;

FrameHeader header_for(const Envelope& envelope, ByteView message) {
  return {
      .lane = envelope.lane, .bytes = message.size(), .tag = envelope.tag, .data = envelope.data};
}

void note_announced(Channel& channel) {
  LinkState& link = channel.link;
  link.announced = channel.stamp();
  link.unannounced_bytes = 0;
  link.acknowledge_at = never;
  link.acknowledge_now = false;
}

void note_written(Channel& channel, std::size_t written_bytes, std::size_t offered_bytes) {
  channel.link.writable = written_bytes == offered_bytes;
  if (channel.outbox.advance(written_bytes)) note_announced(channel);
}

}  // namespace

void Channels::send(const Envelope& envelope, ByteView message, void* context) {
  Channel& channel = channel_to(envelope.peer);
  if (channel.state == Channel::State::peer_exited)
    return shared_.host.sent(envelope.lane, context);
  FrameHeader header = header_for(envelope, message);
  if (message.size() > shared_.limits.eager_bytes || envelope.awaits_receive)
    return offer(channel, header, message, context);

  const bool may_copy = channel.outbox.has_room_for_copy();
  header.urgent = !may_copy || is_short_of_room();
  if (may_copy && message.size() <= copy_at_once_bytes_max) {
    send_and_copy(channel, header, message);
    return shared_.host.sent(envelope.lane, context);
  }
  header.may_stay = envelope.may_stay;
  channel.outbox.push(header, message, context);
  post(channel);
}

bool Channels::may_send(Rank peer) {
  if (shared_.open_sends_bytes < shared_.limits.open_sends_bytes) return true;
  const Channel& channel = channel_to(peer);
  return channel.is_open() || channel.outbox.empty();
}

bool Channels::try_inject(const Envelope& envelope, ByteView message) {
  if (message.size() > shared_.limits.eager_bytes) return false;
  Channel& channel = channel_to(envelope.peer);
  if (channel.state == Channel::State::peer_exited) return true;
  if (!channel.outbox.has_room_for_copy()) return false;
  FrameHeader header = header_for(envelope, message);
  header.urgent = is_short_of_room();
  send_and_copy(channel, header, message);
  return true;
}

// If no frame waits ahead of the message, it is written first and copied while it is in flight. If
// the link has made a copy, that one serves.
void Channels::send_and_copy(Channel& channel, FrameHeader& header, ByteView message) {
  Outbox& outbox = channel.outbox;
  if (!channel.link.writable || channel.has_more_to_write() || !outbox.has_credit()) {
    outbox.push_copy(header, message);
    return post(channel);
  }
  header.sequence = low_half(outbox.next_sequence());
  header.credit = channel.link.credit_granted;
  header.received = low_half(channel.received);
  header.crowded = crowded_;
  const std::array pieces{bytes_of(header), message};
  if (shared_.host.detour({self_, channel.peer, channel.generation}, pieces)) {
    outbox.push_copy(header, message);
    note_written(channel, total_bytes(pieces), total_bytes(pieces));
    outbox.note_detour();
    channel.used = channel.link.has_detours = true;
    return tick_by(now_ + shared_.limits.detour_within);
  }
  if (outbox.has_detours()) {
    outbox.push_copy(header, message);
    return post(channel);
  }
  const std::size_t written = shared_.host.write(channel.peer, pieces);
  const ByteView in_link = shared_.host.last_write(channel.peer);
  if (in_link.size() == total_bytes(pieces)) {
    outbox.push_in_link(header, in_link.last(message.size()));
  } else {
    outbox.push_copy(header, message);
  }
  note_written(channel, written, total_bytes(pieces));
  channel.used = true;
}

// Whether acknowledgements are needed soon. They free copies, and they put links at rest so that
// those can be closed for new links.
bool Channels::is_short_of_room() const {
  const Limits& limits = shared_.limits;
  return shared_.copied_bytes >= limits.rank_copies_bytes || direct_links_ + dials_ >= limits.links;
}

bool Channels::use_idle_time() {
  if (shared_.lent_messages > 0) {
    for (Channel* channel : live_) {
      if (channel->outbox.copy_oldest_lent(channel->peer_is_away)) return true;
    }
  }
  if (!std::exchange(bulk_unacknowledged_, false)) return false;
  for (Channel* channel : live_) {
    if (channel->is_open() && channel->link.holds_up_memory()) acknowledge(*channel);
  }
  return true;
}

void Channels::writable(Rank peer) {
  Channel& channel = open_channel(peer);
  channel.link.writable = true;
  pump(channel);
  dial_while_there_is_room();
}

// A frame has joined the outbox.
void Channels::post(Channel& channel) {
  channel.used = true;
  if (channel.is_open()) return pump(channel);
  keep_live(channel);
  consider_dialing(channel);
}

void Channels::pump(Channel& channel) {
  LinkState& link = channel.link;
  while (link.writable && !link.marker_written) {
    if (link.signal_bytes_left > 0) {
      write_signal(channel);
    } else if (!channel.unsent_bundles.empty() && !channel.outbox.inside_frame()) {
      write_bundles(channel);
    } else if (!write_frames(channel) && !begin_signal(channel)) {
      break;
    }
  }
  if (link.marker_written) close_if_markers_met(channel);
}

// Returns whether there was anything to write.
bool Channels::write_frames(Channel& channel) {
  Outbox& outbox = channel.outbox;
  if (outbox.has_detours() && !outbox.all_written()) outbox.take_back_detours();
  const std::size_t count = channel.link.marker_due
                                ? outbox.gather_rest_of_frame(pieces_)
                                : outbox.gather(channel.stamp(), crowded_, pieces_);
  if (count == 0) return false;
  const auto pieces = std::span(pieces_).first(count);
  note_written(channel, shared_.host.write(channel.peer, pieces), total_bytes(pieces));
  return true;
}

bool Channels::begin_signal(Channel& channel) {
  LinkState& link = channel.link;
  if (!link.marker_due && !link.acknowledge_now) return false;
  link.signal = {.kind = link.marker_due ? FrameKind::marker : FrameKind::acknowledgement,
                 .lane = channel.outbox.holds_orders() ? order_lane : 0U,
                 .crowded = crowded_,
                 .credit = link.credit_granted,
                 .received = low_half(channel.received)};
  link.signal_bytes_left = sizeof link.signal;
  note_announced(channel);
  return true;
}

void Channels::write_signal(Channel& channel) {
  LinkState& link = channel.link;
  const ByteView rest = bytes_of(link.signal).last(link.signal_bytes_left);
  link.signal_bytes_left -= shared_.host.write(channel.peer, {&rest, 1});
  link.writable = link.signal_bytes_left == 0;
  link.marker_written = link.writable && link.signal.kind == FrameKind::marker;
}

}  // namespace ferry::protocol::channel
