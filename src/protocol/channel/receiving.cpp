// Receiving. All bytes from a link are read at once, so a marker never waits behind messages that
// the program has not asked for yet. Only credit slows a sender down.
#include <cstring>

#include "protocol/channel/channels.h"

namespace ferry::protocol::channel {
namespace {

Envelope envelope_of(const Channel& channel, const FrameHeader& header) {
  return {.peer = channel.peer,
          .lane = static_cast<std::uint8_t>(header.lane),
          .tag = header.tag,
          .data = header.data,
          .may_stay = header.may_stay != 0};
}

MutableByteView room_of(const Channel& channel) {
  const LinkState& link = channel.link;
  if (!link.header_complete() || !channel.receive_target || !link.incoming.numbered()) return {};
  const MutableByteView buffer = channel.receive_target->buffer;
  const std::size_t end = std::min(buffer.size(), link.incoming.payload_bytes());
  return buffer.first(end).subspan(std::min(end, link.payload_bytes_read));
}

ByteView read_payload(Channel& channel, ByteView bytes) {
  LinkState& link = channel.link;
  const std::size_t taken =
      std::min(bytes.size(), link.incoming.payload_bytes() - link.payload_bytes_read);
  const MutableByteView room = room_of(channel);
  if (!room.empty()) std::memcpy(room.data(), bytes.data(), std::min(taken, room.size()));
  link.payload_bytes_read += taken;
  return bytes.subspan(taken);
}

}  // namespace

void Channels::arrived(Rank peer, ByteView bytes) {
  Channel& channel = open_channel(peer);
  read_frames(channel, bytes);
  if (!channel.early_frames.empty()) take_early_frames(channel);
  if (channel.is_open() && channel.has_more_to_write()) pump(channel);
  if (!dial_queue_.empty() && channel.at_rest()) dial_while_there_is_room();
}

void Channels::read_frames(Channel& channel, ByteView bytes) {
  const LinkState& link = channel.link;
  while (!bytes.empty() && channel.is_open()) {
    if (!link.header_complete()) bytes = read_header(channel, bytes);
    if (link.header_complete())
      bytes = link.incoming.kind == FrameKind::bundle ? read_bundle(channel, bytes)
                                                      : read_payload(channel, bytes);
    end_frame_if_whole(channel);
  }
}

MutableByteView Channels::receive_target_room(Rank peer) {
  return room_of(open_channel(peer));
}

void Channels::arrived_in_place(Rank peer, std::size_t bytes) {
  Channel& channel = open_channel(peer);
  channel.link.payload_bytes_read += bytes;
  end_frame_if_whole(channel);
  take_early_frames(channel);
  pump(channel);
}

ByteView Channels::read_header(Channel& channel, ByteView bytes) {
  LinkState& link = channel.link;
  const auto missing = std::as_writable_bytes(std::span(&link.incoming, 1))  //
                           .subspan(link.header_bytes_read);
  const std::size_t taken = std::min(bytes.size(), missing.size());
  if (taken == sizeof link.incoming) {
    // A constant size, which is inlined.
    std::memcpy(&link.incoming, bytes.data(), sizeof link.incoming);
  } else {
    std::memcpy(missing.data(), bytes.data(), taken);
  }
  link.header_bytes_read += taken;
  const ByteView rest = bytes.subspan(taken);
  if (!link.header_complete()) return rest;
  if (!begin_frame(channel)) {
    stop_job(channel, "a malformed frame");
    return rest;
  }
  const bool is_new_message =
      link.incoming.kind == FrameKind::message && !channel.receive_target && !link.is_duplicate;
  return is_new_message ? begin_message(channel, rest) : rest;
}

// Returns the bytes that are left.
ByteView Channels::begin_message(Channel& channel, ByteView bytes) {
  const FrameHeader& header = channel.link.incoming;
  if (bytes.size() < header.bytes) {
    channel.receive_target = shared_.host.arriving(envelope_of(channel, header), header.bytes);
    return bytes;
  }
  shared_.host.arrived_whole(envelope_of(channel, header), bytes.first(header.bytes));
  channel.link.header_bytes_read = 0;
  count_frame(channel);
  return bytes.subspan(header.bytes);
}

// Returns whether the header is valid.
bool Channels::begin_frame(Channel& channel) {
  LinkState& link = channel.link;
  FrameHeader& header = link.incoming;
  if (link.marker_read || header.lane >= lane_count) return false;
  if (header.kind == FrameKind::bundle) return header.bytes <= bundle_bytes_max;
  const auto ahead = static_cast<std::int32_t>(header.sequence - low_half(channel.received));
  if (link.has_detours) {
    link.is_duplicate = header.kind == FrameKind::message && ahead < 0;
    channel.outbox.bring_in_order(header);
  }
  if (header.numbered() && ahead != 0 && !link.is_duplicate) return false;
  if (!channel.outbox.acknowledge(header)) return false;
  channel.backoff = {};
  channel.link.heard = true;
  channel.link.probe_at = never;
  channel.link.unanswered_probes = 0;
  switch (header.kind) {
    case FrameKind::message:
      return header.bytes <= eager_bytes_max;
    case FrameKind::offer:
      shared_.host.offered(envelope_of(channel, header), header.bytes, channel.received);
      return true;
    case FrameKind::request:
      return serve_request(channel, header);
    case FrameKind::chunk:
      return begin_chunk(channel, header);
    case FrameKind::acknowledgement:
      orders_await_credit_ |= header.lane == order_lane;
      return true;
    case FrameKind::marker:
    case FrameKind::bundle:
      return true;
  }
  return false;
}

void Channels::end_frame_if_whole(Channel& channel) {
  LinkState& link = channel.link;
  const FrameHeader& header = link.incoming;
  if (!link.header_complete() || link.payload_bytes_read < header.payload_bytes()) return;
  link.header_bytes_read = link.payload_bytes_read = 0;
  if (header.kind == FrameKind::marker) return on_marker(channel);
  if (!header.numbered()) return;
  if (link.is_duplicate) return skip_duplicate(channel);
  if (header.kind == FrameKind::message) shared_.host.landed(channel.receive_target->token);
  if (header.kind == FrameKind::chunk) end_chunk(channel, header);
  channel.receive_target.reset();
  count_frame(channel);
}

// An acknowledgement is carried by the next frame in the opposite direction. It is sent by itself
// only if the sender would soon be blocked, or if no such frame is sent in time.
void Channels::count_frame(Channel& channel) {
  LinkState& link = channel.link;
  ++channel.received;
  channel.used = true;

  link.credit_earned += link.incoming.credit_cost();
  crowded_ = shared_.host.crowded();
  if (shared_.host.is_ahead(channel.peer)) {
    withholding_ = true;
  } else {
    link.credit_granted = link.credit_earned;
  }

  link.unannounced_bytes += link.incoming.credit_cost();
  bulk_unacknowledged_ |= link.holds_up_memory();
  link.acknowledge_now |= link.incoming.urgent || link.credit_granted - link.announced.credit >=
                                                      shared_.limits.window_bytes / 2;
  link.acknowledge_at = std::min(link.acknowledge_at, now_ + shared_.limits.acknowledge_within);
  tick_by(link.acknowledge_at);
}

void Channels::acknowledge(Channel& channel) {
  channel.link.acknowledge_at = never;
  if (channel.link.announced == channel.stamp()) return;
  channel.link.acknowledge_now = true;
  pump(channel);
}

void Channels::release_credit() {
  crowded_ = shared_.host.crowded();
  if (!std::exchange(withholding_, false)) return;
  for (Channel* channel : live_) {
    if (!channel->withholds_credit()) continue;
    if (shared_.host.is_ahead(channel->peer)) {
      withholding_ = true;
    } else {
      channel->link.credit_granted = channel->link.credit_earned;
      acknowledge(*channel);
    }
  }
  greet_declined();
}

}  // namespace ferry::protocol::channel
