// Whether a job has been put on a tunnel. That is a device of the kinds that WireGuard, VPNs,
// MACsec and IPsec make. An IPsec policy has no device.
#pragma once

#include "net/interfaces.h"
#include "net/socket.h"

namespace ferry::net {

// With patterns: whether all the interfaces that they match are tunnels. Without: whether this host
// calls any of these addresses from an address in a tunnel.
bool is_on_tunnel(std::span<const Address> listed, Patterns patterns);

}  // namespace ferry::net
