// Large messages: an offer, a request once a receive has matched it, and then chunks, straight from
// the sender's buffer into the receiver's. A broken link costs at most one chunk.
#include "protocol/channel/channels.h"

namespace ferry::protocol::channel {

void Channels::offer(Channel& channel, FrameHeader header, ByteView message, void* context) {
  channel.outbox.push_offer(header, message, context);
  post(channel);
}

void Channels::accept(Rank peer, std::uint64_t offer, ReceiveTarget receive_target) {
  Channel& channel = channel_to(peer);
  if (channel.state == Channel::State::peer_exited) {
    return stop_job(channel, "a message and exited before it was received");
  }
  channel.pulls.push_back({offer, receive_target});
  channel.outbox.push(
      {.kind = FrameKind::request, .bytes = receive_target.buffer.size(), .tag = offer}, {},
      std::nullopt);
  post(channel);
}

bool Channels::serve_request(Channel& channel, const FrameHeader& request) {
  const std::optional<Offer> entry = channel.outbox.take_offer(request.tag);
  if (!entry || request.bytes > entry->message.size()) return false;
  const Offer& offer = *entry;
  ByteView rest = offer.message.first(request.bytes);
  do {
    const ByteView chunk = rest.first(std::min(rest.size(), shared_.limits.chunk_bytes));
    rest = rest.subspan(chunk.size());
    const FrameHeader header{.kind = FrameKind::chunk,
                             .lane = offer.lane,
                             .urgent = rest.empty(),
                             .bytes = chunk.size(),
                             .tag = request.tag};
    channel.outbox.push(header, chunk, rest.empty() ? std::optional(offer.context) : std::nullopt);
  } while (!rest.empty());
  return true;
}

bool Channels::begin_chunk(Channel& channel, const FrameHeader& chunk) {
  if (channel.pulls.empty()) return false;
  const Pull& pull = channel.pulls.front();
  if (chunk.tag != pull.offer || chunk.bytes > pull.receive_target.buffer.size()) return false;
  channel.receive_target = pull.receive_target;
  return true;
}

void Channels::end_chunk(Channel& channel, const FrameHeader& chunk) {
  ReceiveTarget& receive_target = channel.pulls.front().receive_target;
  receive_target.buffer = receive_target.buffer.subspan(chunk.bytes);
  if (!receive_target.buffer.empty()) return;
  shared_.host.landed(receive_target.token);
  channel.pulls.pop_front();
}

}  // namespace ferry::protocol::channel
