// What passes between a rank and its node's relay, and between two relays (journal/relay.md).
//
// A relay keeps no state for a link, and may drop any packet. The two ranks then find a gap in the
// link's bytes, at the latest by a probe, and their channel makes a new link.
#pragma once

#include <array>
#include <cstring>

#include "base/bytes.h"
#include "protocol/ids.h"

namespace ferry::protocol::relay {

// A smaller job has no relay, since no rank of it can have enough peers to gain from one.
constexpr std::uint32_t ranks_min = 12;

enum class Kind : std::uint16_t {
  call,     // `count` is Greeting::received
  welcome,  // `count` is Welcome::received
  data,     // `count` is the number of bytes that the sender has written on this link before
  probe,    // as empty data, and answered by empty data
  // The rest get no answer.
  close,        // ends the link, or declines the call
  unreachable,  // the same from a relay, and the next link should be direct
  moved,        // between relays: `from` now has that node and epoch
};

struct Header {
  Kind kind = Kind::close;
  std::uint16_t payload_bytes = 0;
  Rank to = 0;
  std::uint64_t generation = 0;  // of the link
  std::uint64_t count = 0;

  // The sender's relay fills these in.
  Rank from = 0;
  NodeId node = 0;
  std::uint32_t epoch = 0;
  std::uint32_t program = 0;

  bool gets_answer() const { return kind < Kind::close; }
  ByteView bytes() const { return std::as_bytes(std::span(this, 1)); }
};
static_assert(sizeof(Header) == 40);

constexpr std::size_t payload_bytes_max = 8 * kibibyte;

// Cuts a stream into packets.
class PacketReader {
 public:
  // Calls `handle` with each header and its payload. Returns false if the stream is malformed.
  template <class Handle>
  [[nodiscard]] bool read(ByteView bytes, Handle handle) {
    while (!bytes.empty()) {
      const bool is_whole = kept_bytes_ == 0 && bytes.size() >= size_of(bytes);
      const ByteView start = is_whole ? bytes : ByteView(kept_).first(kept_bytes_);
      const std::size_t size = size_of(start);
      if (size > kept_.size()) return false;
      const ByteView part = bytes.first(std::min(bytes.size(), size - kept_bytes_));
      bytes = bytes.subspan(part.size());
      const ByteView packet = is_whole ? part : keep(part);
      if (packet.size() < size_of(packet)) continue;
      kept_bytes_ = 0;
      handle(header_of(packet), packet.subspan(sizeof(Header)));
    }
    return true;
  }

  void restart() { kept_bytes_ = 0; }

 private:
  static Header header_of(ByteView packet) {
    Header header;
    std::memcpy(&header, packet.data(), sizeof header);
    return header;
  }

  // As far as the packet's first bytes tell.
  static std::size_t size_of(ByteView start) {
    return sizeof(Header) + (start.size() < sizeof(Header) ? 0 : header_of(start).payload_bytes);
  }

  ByteView keep(ByteView part) {
    copy_bytes(part, &kept_[kept_bytes_]);
    return ByteView(kept_).first(kept_bytes_ += part.size());
  }

  std::size_t kept_bytes_ = 0;
  std::array<std::byte, sizeof(Header) + payload_bytes_max> kept_;
};

}  // namespace ferry::protocol::relay
