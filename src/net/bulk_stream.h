// Encrypted streams between two agents, for worker threads that move a rank's state.
#pragma once

#include "base/stream.h"
#include "net/tls.h"

namespace ferry::net {

std::unique_ptr<Stream> make_stream(TlsSocket socket);

// The other agent's Listener gets the other end, with `caller` and `ticket`. An unpaced stream
// becomes a usual one if its link loses packets.
[[nodiscard]] Pending open_stream(Loop& loop, const Target& target, const Credentials& credentials,
                                  NodeId caller, std::uint64_t ticket, Duration timeout,
                                  std::function<void(Result<std::unique_ptr<Stream>>)> done,
                                  Packets packets = Packets::usual);

}  // namespace ferry::net
