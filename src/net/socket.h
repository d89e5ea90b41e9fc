// Plain TCP sockets: non-blocking, without Nagle's delay, closed on exec.
#pragma once

#include "base/fd.h"
#include "net/loop.h"
#include "protocol/job_spec.h"

namespace ferry::net {

using protocol::Address;

// A handle on asynchronous work. Destroying it cancels the work and its callback. The callback
// never runs within the call that started the work.
using Pending = std::shared_ptr<void>;

// An agent's listed address, and perhaps another IP address of its host to dial in its place.
struct Target {
  Target(Address listed_address, std::string other_ip = "")  // NOLINT(*-explicit-*)
      : listed(std::move(listed_address)), ip(std::move(other_ip)) {}
  Address dialed() const { return ip.empty() ? listed : Address{ip, listed.port}; }

  Address listed;
  std::string ip;
};

Result<Address> parse_address(std::string_view host_and_port);
std::string to_string(const Address& address);

// The IP address that a dial to this address would take. See name_cache.h.
[[nodiscard]] Pending find_ip(Loop& loop, const Address& address,
                              std::function<void(Result<std::string>)> done);
// The name server's last answer to this process. Empty if there was none.
std::string last_found_ip(Loop& loop, const Address& address);
// The address from which this host would call that one. Empty if it has no route.
std::string own_ip_towards(const std::string& ip);

// Port 0 picks a free one. 0.0.0.0 stands for all addresses, with those of IPv6 if the host has
// any.
Result<Fd> listen_on(const Address& address);
std::uint16_t local_port(int socket);

// The IP address and port of one end of a connection. Both ends get the same text for it, unless a
// relay or NAT lies between them. A loopback address names its machine too.
std::string local_endpoint(int socket);
std::string remote_endpoint(int socket);

// Both ends, the caller's first. A relay or NAT makes the two texts differ.
std::string ends_at_caller(int socket);
std::string ends_at_callee(int socket);

Result<Fd> accept_from(int listener);

// With `small`, both directions use only packets that every path must accept. With `unpaced`,
// the caller's leave in bursts, which take less CPU time.
enum class Packets : std::uint8_t { usual, small, unpaced };

[[nodiscard]] Pending connect_to(Loop& loop, const Target& target, Duration timeout,
                                 std::function<void(Result<Fd>)> done,
                                 Packets packets = Packets::usual);

// Applies to all new connections to that listed address, for as long as the latest Pending for it
// is kept.
[[nodiscard]] Pending use_small_packets(Loop& loop, const Address& address);

// Makes the socket fail once its peer has acknowledged nothing for this long, even while idle.
// Connecting anew ends a healed partition far sooner than TCP's own back-off does.
void fail_when_silent(int socket, Duration silence);

// Turns keepalive off. The socket then fails only if written data is not acknowledged.
void stop_probing(int socket);

}  // namespace ferry::net
