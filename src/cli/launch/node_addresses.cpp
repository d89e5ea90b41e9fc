#include "cli/launch/node_addresses.h"

#include <algorithm>

#include "base/timeouts/network.h"

namespace ferry::cli {
namespace {

bool is_loopback_ip(std::string_view ip) {
  return ip.starts_with("127.") || ip == "::1";
}

// Debian gives a host's own name a loopback address, which would lead each other node to itself.
void replace_loopback(std::vector<protocol::NodeSpec>& nodes) {
  const auto remote = std::ranges::find_if(nodes, [](const protocol::NodeSpec& node) {
    return !node.address.ip_at_launch.empty() && !is_loopback_ip(node.address.ip_at_launch);
  });
  if (remote == nodes.end()) return;
  const std::string own_ip = net::own_ip_towards(remote->address.ip_at_launch);
  for (protocol::NodeSpec& node : nodes) {
    if (is_loopback_ip(node.address.ip_at_launch)) node.address.ip_at_launch = own_ip;
  }
}

}  // namespace

NodeAddresses::NodeAddresses(net::Loop& loop, std::vector<protocol::NodeSpec>& nodes,
                             std::function<void(Result<>)> done)
    : nodes_(nodes), done_(std::move(done)), limit_(loop) {
  for (NodeId node = 0; node < nodes.size(); ++node) {
    lookups_[node] = net::find_ip(loop, nodes[node].address, [this, node](const auto& ip) {
      nodes_[node].address.ip_at_launch = ip.value_or("");
      lookups_.erase(node);
      if (lookups_.empty()) finish();
    });
  }
  limit_.after(timeouts::launch_name_lookups, [this] { finish(); });
}

void NodeAddresses::finish() {
  limit_.cancel();
  lookups_.clear();
  replace_loopback(nodes_);
  done_({});
}

}  // namespace ferry::cli
