// A sign of life that does not need TCP. An agent answers a datagram at the number of its TCP port,
// so a caller can tell a firewall's resets from a closed port. The lack of an answer shows nothing.
#pragma once

#include "net/socket.h"

namespace ferry::net {

// Answers at the address of that listening socket. Does nothing if the UDP port is taken.
[[nodiscard]] Pending serve_echo(Loop& loop, int listener);

// Sends one datagram, and calls `on_echo` if it is answered. It calls `on_closed` if the host says
// that the UDP port is closed, and at once for a loopback address, where no agent has that port.
[[nodiscard]] Pending request_echo(Loop& loop, const Address& address, Task on_echo,
                                   Task on_closed = {});

// A firewall that lets no datagram in may let them out. This sends one unasked, with a number that
// stands for its sender. A host calls a port closed only once a second, and may do so for this one.
[[nodiscard]] Pending send_sign_of_life(Loop& loop, const Address& address, std::uint64_t sender,
                                        Task on_closed);
// Whether serve_echo() has had one from that sender since the last call.
bool take_sign_of_life(Loop& loop, std::uint64_t sender);

}  // namespace ferry::net
