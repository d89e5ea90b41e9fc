// The payload of a bundle: whole message frames of any channels, each after its address.
#pragma once

#include <cstring>

#include "protocol/channel/frame.h"
#include "protocol/ids.h"

namespace ferry::protocol::channel {

struct DetourAddress {
  Rank from = 0;
  Rank to = 0;
  std::uint64_t generation = 0;  // of the link that the frame would have taken

  ByteView bytes() const { return std::as_bytes(std::span(this, 1)); }
};

// Calls `visit` with each address, and with the bytes of that address and its frame. It stops at
// anything that is not a whole message.
template <class Visit>
void for_each_detour(ByteView bundle, Visit visit) {
  struct {
    DetourAddress address;
    FrameHeader header;
  } start;
  while (bundle.size() >= sizeof start) {
    std::memcpy(&start, bundle.data(), sizeof start);
    const std::size_t bytes = sizeof start + start.header.bytes;
    if (start.header.kind != FrameKind::message || bytes > bundle.size()) return;
    visit(start.address, bundle.first(bytes));
    bundle = bundle.subspan(bytes);
  }
}

}  // namespace ferry::protocol::channel
