// What a rank's channels need from their surroundings, real or simulated.
#pragma once

#include <memory_resource>

#include "base/bytes.h"
#include "base/time.h"
#include "base/timeouts/network.h"
#include "protocol/channel/bundle.h"
#include "protocol/rank_messages.h"

namespace ferry::protocol::channel {

struct Envelope {
  Rank peer = 0;  // the receiver on the way out, the sender on the way in
  std::uint8_t lane = 0;
  std::uint64_t tag = 0;
  std::uint32_t data = 0;
  bool awaits_receive = false;  // of a send: it is offered, however short it is
  bool may_stay = false;        // with its sender, while later ones pass; see FrameHeader
};

// Where the bytes of a message go. Bytes that do not fit are dropped.
struct ReceiveTarget {
  MutableByteView buffer;
  void* token = nullptr;
};

// No method may call back into Channels, except that offered() may call accept().
class Host {
 public:
  virtual ~Host() = default;

  // Messages arrive in order and are never lost. A link that was closed before this call must be
  // gone by the time the agent reads the message.
  virtual void tell_agent(const FromRank& message) = 0;

  // Returns how many bytes the link took. After a short count the channel waits for writable().
  virtual std::size_t write(Rank peer, std::span<const ByteView> pieces) = 0;
  virtual void close_link(Rank peer) = 0;

  // A relayed link takes neither a descriptor nor the agent's time, so no limit counts it. The
  // second call stands for tell_agent(). The third comes while such a link waits for its peer in
  // vain.
  virtual bool relays(Rank /*peer*/, std::size_t /*direct_links*/) const { return false; }
  virtual void call_by_relay(const Dial& /*dial*/) {}
  virtual void probe_by_relay(Rank /*peer*/) {}

  // The first may take a whole frame, to send it in a bundle on some other link. That may lose it,
  // repeat it or delay it. The second comes when the link has had to carry such frames after all.
  virtual bool detour(const DetourAddress& /*address*/, std::span<const ByteView> /*frame*/) {
    return false;
  }
  virtual void detour_was_late(Rank /*peer*/) {}
  virtual void bundle_arrived(ByteView /*bundle*/) {}

  // The link's own copy of the last write, or nothing. It stays as it is until the peer's channel
  // has received all of it, or until close_link().
  virtual ByteView last_write(Rank /*peer*/) { return {}; }

  // Each message from a peer is announced once, in send order, by one of these two.
  virtual ReceiveTarget arriving(const Envelope& envelope, std::size_t bytes) = 0;
  virtual void offered(const Envelope& envelope, std::size_t bytes, std::uint64_t offer) = 0;
  virtual void landed(void* token) = 0;

  // Stands for arriving() and landed() if the message has come in one piece, as most do.
  virtual void arrived_whole(const Envelope& envelope, ByteView message) {
    const ReceiveTarget target = arriving(envelope, message.size());
    copy_bytes(message.first(std::min(message.size(), target.buffer.size())), target.buffer.data());
    landed(target.token);
  }

  // The caller of send() may use its buffer again.
  virtual void sent(std::uint8_t lane, void* context) = 0;

  // Whether so many unexpected messages wait for the program that messages should stay with their
  // senders.
  virtual bool crowded() const = 0;
  // Whether the long messages that this rank sends may wait for their receives.
  virtual bool lets_long_messages_wait() const { return true; }
  // Whether this sender should get no more credit.
  virtual bool is_ahead(Rank /*peer*/) const { return crowded(); }
};

// All ranks of a job have the same limits, except for `links` and `dials`.
struct Limits {
  std::uint32_t window_bytes = 1 * mebibyte;
  std::size_t channel_copies_bytes = 16 * mebibyte;
  std::size_t rank_copies_bytes = 32 * mebibyte;
  std::size_t open_sends_bytes = 64 * mebibyte;
  std::size_t eager_bytes = 256 * kibibyte;  // at most eager_bytes_max
  std::size_t chunk_bytes = 512 * kibibyte;  // at most chunk_bytes_max
  std::size_t links = 256;                   // calls from peers may exceed this by half
  std::size_t dials = 64;

  Duration acknowledge_within = timeouts::channel_acknowledge;
  Duration detour_within = timeouts::channel_detour;
  Duration probe_after = timeouts::channel_probe;
  Duration call_for_credit_after = timeouts::channel_call_for_credit;
  Duration flush_within = timeouts::channel_flush;
  Duration active_for = timeouts::channel_active;
  Duration close_idle_after = timeouts::channel_idle;
  Duration hold_for = timeouts::channel_hold;
  Duration backoff_min = timeouts::channel_backoff_min;
  Duration backoff_max = timeouts::channel_backoff_max;

  std::uint64_t first_sequence = 0;  // tests start near where a narrower counter would wrap
};

// What all channels of a rank have in common.
struct ChannelsShared {
  Host& host;
  std::pmr::memory_resource& memory;
  Limits limits;
  std::size_t copied_bytes = 0;
  std::size_t lent_messages = 0;  // those that may be copied but are still in the sender's buffer
  std::size_t open_sends_bytes = 0;  // an estimate of what MPI keeps for lent and offered messages
  std::size_t staying_offers = 0;    // those with FrameHeader::may_stay that are not yet requested
};

}  // namespace ferry::protocol::channel
