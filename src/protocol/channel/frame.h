// What two ranks write on a link: frames, each a fixed header and perhaps a payload.
#pragma once

#include "base/bytes.h"

namespace ferry::protocol::channel {

enum class FrameKind : std::uint8_t {
  // Numbered, and kept by the sender until they are acknowledged.
  message,  // a whole message
  offer,    // a large message waits at the sender; `bytes` is its size
  request,  // asks for the first `bytes` of the offer whose sequence number is `tag`
  chunk,    // the next part of the oldest request that is not yet filled
  // Not numbered: they mean something only on the link that carries them.
  acknowledgement,
  marker,  // the last frame of a link that is being flushed
  bundle,  // frames of any channels, on a detour
};

constexpr std::uint8_t lane_count = 4;
// The lane of one-sided calls. An acknowledgement names it while frames of that lane wait
// unwritten.
constexpr std::uint8_t order_lane = 2;
// Frames of that lane with this bit in their tag do not count. They serve a two-sided message, and
// so may wait for credit like any other.
constexpr std::uint64_t two_sided_bit = std::uint64_t{1} << 63;
constexpr std::size_t eager_bytes_max = 256 * kibibyte;
// A longer message is long: an MPI library would not send it before its receive is posted.
constexpr std::size_t short_bytes_max = 64 * kibibyte;
constexpr std::size_t chunk_bytes_max = 512 * kibibyte;
constexpr std::size_t bundle_bytes_max = 32 * kibibyte;

constexpr std::uint32_t low_half(std::uint64_t count) {
  return static_cast<std::uint32_t>(count);
}

// The header is so small that a message of 24 bytes crosses a ring in one cache line. (Open MPI 5
// sends 22 bytes for a payload of 8.) To fit, the counts are modulo 2^32, which is far more than
// can be in flight.
struct FrameHeader {
  FrameKind kind : 8 = FrameKind::message;
  std::uint64_t lane : 5 = 0;
  // Of a message: it would have been an offer, had its sender heard that the receiver is crowded.
  // Of an offer: MPI would have buffered it, so the receiver fetches it when it has room.
  std::uint64_t may_stay : 1 = 0;
  std::uint64_t crowded : 1 = 0;  // the sender wants offers where they are allowed
  std::uint64_t urgent : 1 = 0;   // the sender is waiting for the acknowledgement
  std::uint64_t bytes : 48 = 0;
  std::uint64_t tag = 0;
  std::uint32_t sequence = 0;
  std::uint32_t data = 0;

  // Every frame also carries the flow control of the opposite direction.
  std::uint32_t credit = 0;    // the total granted on this link
  std::uint32_t received = 0;  // the sequence number expected next

  bool numbered() const { return kind <= FrameKind::chunk; }
  bool is_order() const { return lane == order_lane && (tag & two_sided_bit) == 0; }

  std::size_t payload_bytes() const {
    const bool has_payload =
        kind == FrameKind::message || kind == FrameKind::chunk || kind == FrameKind::bundle;
    return has_payload ? bytes : 0;
  }

  // An estimate of the memory that the frame takes at a receiver that has not posted a receive for
  // it.
  std::uint32_t credit_cost() const {
    constexpr std::uint32_t bookkeeping_bytes = 256;
    if (kind > FrameKind::offer) return 0;
    return bookkeeping_bytes + static_cast<std::uint32_t>(payload_bytes());
  }
};
static_assert(sizeof(FrameHeader) == 32);

inline ByteView bytes_of(const FrameHeader& header) {
  return std::as_bytes(std::span(&header, 1));
}

}  // namespace ferry::protocol::channel
