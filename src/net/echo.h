// A sign of life that does not need TCP. An agent answers a datagram at the number of its TCP port,
// so a caller can tell a firewall's resets from a closed port. The lack of an answer shows nothing.
#pragma once

#include "net/socket.h"

namespace ferry::net {

// Answers at the address of that listening socket. Does nothing if the UDP port is taken.
[[nodiscard]] Pending serve_echo(Loop& loop, int listener);

// Sends one datagram, and calls `on_echo` if it is answered.
[[nodiscard]] Pending request_echo(Loop& loop, const Address& address, Task on_echo);

}  // namespace ferry::net
