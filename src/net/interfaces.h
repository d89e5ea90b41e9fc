// This host's network interfaces, and the networks that it shares with another host. IPv4 only.
#pragma once

#include <span>

#include "base/result.h"
#include "protocol/interface.h"

namespace ferry::net {

using protocol::Interface;
using Interfaces = std::vector<Interface>;

// Those that are up, but not the loopback. An interface with two addresses comes twice.
Interfaces list_interfaces();

// Whether this host has an IPv6 address that a name could lead to.
bool has_routable_ipv6();

std::string ip_text(const Interface& interface);

// A pattern is an interface's name, or a subnet such as 10.1.0.0/16.
using Patterns = std::span<const std::string>;
Result<> check_pattern(const std::string& pattern);
bool matches(const Interface& interface, Patterns patterns);

// A way to another host.
struct Path {
  std::string interface;  // this host's; empty if it is not known
  std::string ip;         // the other host's; empty for the address that the job lists
  std::uint32_t megabits_per_second = 0;  // of the slower end; 0 if an end does not tell
  bool is_wanted = true;                  // false for the listed address, if no pattern matches it
  bool operator==(const Path&) const = default;
};
using Paths = std::vector<Path>;

constexpr std::size_t striped_paths_max = 4;

// The paths that are worth a try, the fastest first. One is by the listed address, which this host
// reaches from `listed_from_ip`. Without patterns, the others are the subnets that both hosts are
// in.
Paths candidate_paths(const Interfaces& own, const Interfaces& other,
                      const std::string& listed_from_ip, Patterns patterns);

// Of the candidates that work, those to use: the first for messages, and all for a rank's state.
Paths choose_paths(Paths working, Patterns patterns);

}  // namespace ferry::net
