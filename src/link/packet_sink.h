// Reads a relay's packets from a link.
#pragma once

#include "link/link.h"
#include "protocol/relay/packet.h"

namespace ferry::link {

// Calls `handle` with each header and its payload. A malformed stream counts as ended.
template <class Handle>
ReadResult read_packets(Link& link, protocol::relay::PacketReader& reader, bool signalled,
                        const Handle& handle) {
  struct PacketSink final : Sink {
    PacketSink(protocol::relay::PacketReader& of_link, const Handle& of_caller)
        : packets(of_link), handler(of_caller) {}
    void take(ByteView bytes) override { is_valid = is_valid && packets.read(bytes, handler); }
    MutableByteView room() override { return {}; }
    void filled(std::size_t /*bytes*/) override {}

    protocol::relay::PacketReader& packets;
    const Handle& handler;
    bool is_valid = true;
  } sink(reader, handle);
  const ReadResult result = link.read(sink, signalled);
  return sink.is_valid ? result : ReadResult::ended;
}

}  // namespace ferry::link
