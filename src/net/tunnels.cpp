#include "net/tunnels.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <set>

namespace ferry::net {
namespace {

bool is_tunnel(std::string_view name) {
  constexpr int gre_over_ipv6 = 823;  // ARPHRD_IP6GRE, which the C library lacks
  constexpr std::array tunnels = {ARPHRD_NONE,  ARPHRD_TUNNEL, ARPHRD_TUNNEL6, ARPHRD_SIT,
                                  ARPHRD_IPGRE, gre_over_ipv6, ARPHRD_PPP};
  const Fd any_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(any_socket.get(), SIOCGIFHWADDR, &request) == 0 &&
      std::ranges::count(tunnels, request.ifr_hwaddr.sa_family) > 0)
    return true;
  // A tap or MACsec device has the type of Ethernet.
  ethtool_drvinfo details{.cmd = ETHTOOL_GDRVINFO};
  request.ifr_data = reinterpret_cast<char*>(&details);
  ioctl(any_socket.get(), SIOCETHTOOL, &request);
  const std::string_view driver = details.driver;
  return driver == "tun" || driver == "macsec";
}

std::set<std::string> ips_in_tunnels() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::set<std::string> ips;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    std::array<char, NI_MAXHOST> ip{};
    const bool has_ip =
        each->ifa_addr != nullptr && getnameinfo(each->ifa_addr, sizeof(sockaddr_in6), ip.data(),
                                                 ip.size(), nullptr, 0, NI_NUMERICHOST) == 0;
    if (has_ip && is_tunnel(each->ifa_name)) ips.insert(ip.data());
  }
  return ips;
}

}  // namespace

bool is_on_tunnel(std::span<const Address> listed, Patterns patterns) {
  if (patterns.empty()) {
    const std::set<std::string> ips = ips_in_tunnels();
    return !ips.empty() && std::ranges::any_of(listed, [&](const Address& address) {
      return ips.contains(own_ip_towards(address.ip_at_launch));
    });
  }
  Interfaces named = list_interfaces();
  std::erase_if(named, [&](const Interface& each) { return !matches(each, patterns); });
  return !named.empty() && std::ranges::all_of(named, is_tunnel, &Interface::name);
}

}  // namespace ferry::net
