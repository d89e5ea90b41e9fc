#include "net/interfaces.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <memory>
#include <set>

#include "base/fd.h"
#include "base/text.h"

namespace ferry::net {
namespace {

// A slower network adds little to a copy, and is probably meant for management.
constexpr std::uint64_t striped_speed_ratio_max = 3;

// The listed address counts as this fast if its driver does not tell, as in many virtual machines.
// Otherwise any other network would displace it.
constexpr std::uint32_t assumed_megabits_per_second = 10'000;

constexpr std::size_t candidates_max = 2 * striped_paths_max;

struct Subnet {
  std::uint32_t ip = 0;
  std::uint32_t mask = 0;

  bool contains(const Interface& interface) const { return ((interface.ip ^ ip) & mask) == 0; }
};

std::optional<Subnet> parse_subnet(const std::string& pattern) {
  const std::size_t slash = pattern.find('/');
  if (slash == std::string::npos) return std::nullopt;
  const auto bits = parse_number<std::uint32_t>(std::string_view(pattern).substr(slash + 1));
  in_addr ip{};
  if (!bits || *bits > 32 || inet_pton(AF_INET, pattern.substr(0, slash).c_str(), &ip) != 1)
    return std::nullopt;
  return Subnet{ntohl(ip.s_addr), static_cast<std::uint32_t>(UINT64_MAX << (32 - *bits))};
}

std::uint32_t ip_of(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

// /sys would show the interfaces of the network namespace that mounted it.
std::uint32_t speed_of(std::string_view name) {
  const Fd any_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&settings);
  if (ioctl(any_socket.get(), SIOCETHTOOL, &request) != 0) return 0;
  const std::uint32_t speed = ethtool_cmd_speed(&settings);
  return speed > INT32_MAX ? 0 : speed;
}

// A bridge for containers often has the same address on every host.
const Interface* find_other_end(const Interface& own, const Interfaces& other, Patterns patterns) {
  auto found = std::ranges::find_if(
      other, [&](const Interface& each) { return Subnet{own.ip, own.mask}.contains(each); });
  for (const std::string& pattern : patterns) {  // routers may join the parts of a named network
    if (found != other.end() || !matches(own, {&pattern, 1})) continue;
    found =
        std::ranges::find_if(other, [&](const auto& each) { return matches(each, {&pattern, 1}); });
  }
  return found == other.end() || found->ip == own.ip ? nullptr : &*found;
}

bool is_wanted(const Interface& own, Patterns patterns) {
  return patterns.empty() || matches(own, patterns);
}

Path path_between(const Interface& own, const Interface& other) {
  return {own.name, ip_text(other), std::min(own.megabits_per_second, other.megabits_per_second)};
}

Path listed_path(const Interfaces& own, const Interfaces& other, const std::string& from_ip,
                 Patterns patterns) {
  const auto near = std::ranges::find(own, from_ip, ip_text);
  if (near == own.end()) return {.is_wanted = patterns.empty()};
  const Interface* const far = find_other_end(*near, other, patterns);
  return {near->name, "", path_between(*near, far != nullptr ? *far : *near).megabits_per_second,
          is_wanted(*near, patterns)};
}

bool is_fast_enough_beside(const Path& path, const Path& other) {
  return striped_speed_ratio_max * path.megabits_per_second >= other.megabits_per_second;
}

// The first is the listed one, and a path of unknown speed compares only with that.
void assume_speeds(Paths& paths) {
  if (paths.front().megabits_per_second != 0) return;
  for (Path& path : paths) {
    if (path.megabits_per_second == 0) path.megabits_per_second = assumed_megabits_per_second;
  }
}

// The kernel takes one interface to a subnet, however many are in it. And a second address on an
// interface adds no speed.
void add_other_paths(const Interfaces& own, const Interfaces& other, Patterns patterns,
                     Paths& paths) {
  std::set<const Interface*> far_ends;
  for (const Interface& near : own) {
    if (paths.front().is_wanted && near.name == paths.front().interface)
      far_ends.insert(find_other_end(near, other, patterns));
  }
  for (const Interface& near : own) {
    const auto repeats = [&](const Path& path) {
      return path.is_wanted && path.interface == near.name;
    };
    if (!is_wanted(near, patterns) || std::ranges::any_of(paths, repeats)) continue;
    const Interface* const far = find_other_end(near, other, patterns);
    if (far != nullptr && far_ends.insert(far).second) paths.push_back(path_between(near, *far));
  }
}

}  // namespace

Interfaces list_interfaces() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  Interfaces interfaces;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET) continue;
    if ((each->ifa_flags & (IFF_UP | IFF_LOOPBACK)) != IFF_UP) continue;
    interfaces.push_back({each->ifa_name, ip_of(each->ifa_addr), ip_of(each->ifa_netmask),
                          speed_of(each->ifa_name)});
  }
  return interfaces;
}

bool has_routable_ipv6() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return false;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET6) continue;
    const in6_addr* ip = &reinterpret_cast<const sockaddr_in6*>(each->ifa_addr)->sin6_addr;
    if (!IN6_IS_ADDR_LOOPBACK(ip) && !IN6_IS_ADDR_LINKLOCAL(ip)) return true;
  }
  return false;
}

std::string ip_text(const Interface& interface) {
  const std::uint32_t ip = interface.ip;
  return fmt::format("{}.{}.{}.{}", ip >> 24, ip >> 16 & 255, ip >> 8 & 255, ip & 255);
}

Result<> check_pattern(const std::string& pattern) {
  const bool is_name =
      !pattern.empty() && pattern.size() < IFNAMSIZ && pattern.find('/') == std::string::npos;
  if (is_name || parse_subnet(pattern)) return {};
  return fail(
      "expected an interface such as ib0, or an IPv4 subnet such as 10.1.0.0/16; found '{}'",
      pattern);
}

bool matches(const Interface& interface, Patterns patterns) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    const std::optional<Subnet> subnet = parse_subnet(pattern);
    return subnet ? subnet->contains(interface) : interface.name == pattern;
  });
}

Paths candidate_paths(const Interfaces& own, const Interfaces& other,
                      const std::string& listed_from_ip, Patterns patterns) {
  Paths paths = {listed_path(own, other, listed_from_ip, patterns)};
  add_other_paths(own, other, patterns, paths);
  assume_speeds(paths);
  std::erase_if(paths, [&, listed = paths.front()](const Path& path) {
    return patterns.empty() && !is_fast_enough_beside(path, listed);
  });
  paths.resize(std::min(paths.size(), candidates_max));
  std::ranges::stable_sort(paths, std::greater(), [](const Path& path) {
    return std::pair(path.is_wanted, path.megabits_per_second);
  });
  return paths;
}

Paths choose_paths(Paths working, Patterns patterns) {
  const Path best = working.front();
  std::erase_if(working, [&](const Path& path) {
    return patterns.empty() ? !is_fast_enough_beside(path, best) : path.is_wanted != best.is_wanted;
  });
  working.resize(std::min(working.size(), striped_paths_max));
  return working;
}

}  // namespace ferry::net
