#include "cli/launch/node_addresses.h"

#include <algorithm>

#include "base/timeouts/network.h"
#include "cli/launch/ssh_alias.h"
#include "net/loopback.h"

namespace ferry::cli {
namespace {

constexpr std::size_t lookups_max = 64;  // each may start an ssh

// Debian gives a host's own name a loopback address, which would lead each other node to itself.
void replace_loopback(std::vector<protocol::NodeSpec>& nodes) {
  const auto remote = std::ranges::find_if(nodes, [](const protocol::NodeSpec& node) {
    return !node.address.ip_at_launch.empty() && !net::is_loopback_ip(node.address.ip_at_launch);
  });
  if (remote == nodes.end()) return;
  const std::string own_ip = net::own_ip_towards(remote->address.ip_at_launch);
  for (protocol::NodeSpec& node : nodes) {
    if (net::is_loopback_ip(node.address.ip_at_launch)) node.address.ip_at_launch = own_ip;
  }
}

}  // namespace

NodeAddresses::NodeAddresses(net::Loop& loop, std::vector<protocol::NodeSpec>& nodes,
                             const protocol::AgentOptions& agents,
                             std::function<void(Result<>)> done)
    : loop_(loop), agents_(agents), nodes_(nodes), done_(std::move(done)), limit_(loop) {
  look_up_more();
  limit_.after(timeouts::launch_name_lookups, [this] { finish(); });
}

void NodeAddresses::look_up_more() {
  for (; next_ < nodes_.size() && lookups_.size() < lookups_max; ++next_) {
    const auto note = [this, node = next_](const Result<std::string>& ip) {
      nodes_[node].address.ip_at_launch = ip.value_or("");
      lookups_.erase(node);
      look_up_more();
      if (lookups_.empty()) finish();
    };
    lookups_[next_] = find_ip_as_ssh_does(loop_, nodes_[next_].address, agents_, note);
  }
}

void NodeAddresses::finish() {
  limit_.cancel();
  lookups_.clear();
  replace_loopback(nodes_);
  done_({});
}

}  // namespace ferry::cli
