// Addresses that lead each host to itself.
#pragma once

#include <string_view>

namespace ferry::net {

inline bool is_loopback_ip(std::string_view ip) {
  return ip.starts_with("127.") || ip == "::1";
}

}  // namespace ferry::net
