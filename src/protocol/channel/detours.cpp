// Detours (journal/bundles.md). The host may send a short message in a bundle, on the links of
// other channels. The channel's own link stays open and answers for it: that link resends the frame
// if it is not acknowledged soon, and before it carries any later one. So a bundle may be lost at
// any point, a flush need not wait for one, and the receiver takes whichever copy comes first.
#include "protocol/channel/channels.h"

namespace ferry::protocol::channel {
namespace {

constexpr std::size_t unsent_bundles_bytes_max = 4 * bundle_bytes_max;

bool is_between_frames(const Channel& channel) {
  return channel.is_open() && channel.link.header_bytes_read == 0 && !channel.link.marker_read;
}

}  // namespace

void Channels::send_bundle(Rank peer, ByteView bundle) {
  Channel& channel = channel_to(peer);
  if (phase_ != Phase::running || channel.state == Channel::State::peer_exited ||
      channel.peer_is_away || channel.link.marker_due ||
      channel.unsent_bundles.size() >= unsent_bundles_bytes_max)
    return;
  const FrameHeader header{.kind = FrameKind::bundle, .bytes = bundle.size()};
  channel.unsent_bundles.append(as_text(bytes_of(header))).append(as_text(bundle));
  channel.owes_greeting |= !channel.is_open();
  post(channel);
}

void Channels::write_bundles(Channel& channel) {
  const ByteView bytes = as_bytes(channel.unsent_bundles);
  channel.unsent_bundles.erase(0, shared_.host.write(channel.peer, {&bytes, 1}));
  channel.link.writable = channel.unsent_bundles.empty();
}

// Returns the bytes that are left.
ByteView Channels::read_bundle(Channel& channel, ByteView bytes) {
  LinkState& link = channel.link;
  const ByteView part = bytes.first(
      std::min<std::size_t>(bytes.size(), link.incoming.bytes - link.payload_bytes_read));
  const bool is_whole = part.size() == link.incoming.bytes;
  if (!is_whole) channel.partial_bundle.append(as_text(part));
  link.payload_bytes_read += part.size();
  if (link.payload_bytes_read == link.incoming.bytes) {
    shared_.host.bundle_arrived(is_whole ? part : as_bytes(channel.partial_bundle));
    channel.partial_bundle.clear();
    channel.used = true;
  }
  return bytes.subspan(part.size());
}

// A frame of another link has that link's credit. The link that replaces it resends the frame.
void Channels::arrived_by_detour(const DetourAddress& address, ByteView frame) {
  if (address.from >= by_peer_.size() || by_peer_[address.from] == nullptr) return;
  Channel& channel = *by_peer_[address.from];
  if (!channel.is_open() || channel.generation != address.generation) return;
  FrameHeader header;
  std::memcpy(&header, frame.data(), sizeof header);
  const auto ahead = static_cast<std::int32_t>(header.sequence - low_half(channel.received));
  if (ahead < 0) return;
  channel.link.has_detours = true;
  if (ahead == 0 && is_between_frames(channel)) return arrived(channel.peer, frame);
  channel.early_frames.try_emplace(channel.received + ahead, as_text(frame));
}

void Channels::take_early_frames(Channel& channel) {
  auto& early = channel.early_frames;
  while (!early.empty() && early.begin()->first <= channel.received && is_between_frames(channel)) {
    const auto entry = early.extract(early.begin());
    if (entry.key() == channel.received) read_frames(channel, as_bytes(entry.mapped()));
  }
}

// The sender may have set an earlier acknowledgement of this frame aside.
void Channels::skip_duplicate(Channel& channel) {
  LinkState& link = channel.link;
  link.announced.received = channel.received - 1;
  link.acknowledge_at = std::min(link.acknowledge_at, now_ + shared_.limits.acknowledge_within);
  tick_by(link.acknowledge_at);
}

void Channels::resend_late_detours(Channel& channel) {
  LinkState& link = channel.link;
  Outbox& outbox = channel.outbox;
  if (!outbox.has_detours()) return void(link.resend_at = never);
  if (link.resend_at == never || outbox.acknowledged() >= link.watched_until) {
    link.watched_until = outbox.next_sequence();
    link.resend_at = now_ + shared_.limits.detour_within;
  }
  if (!is_due(link.resend_at)) return;
  link.resend_at = never;
  outbox.take_back_detours();
  shared_.host.detour_was_late(channel.peer);
  pump(channel);
}

}  // namespace ferry::protocol::channel
