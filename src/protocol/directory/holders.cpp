#include "protocol/directory/holders.h"

#include <algorithm>

namespace ferry::protocol::directory {
namespace {

// SplitMix64's finalizer. It must be the same on every node, which std::hash does not promise.
std::uint64_t weight(NodeId first_node, NodeId node) {
  std::uint64_t bits = ((std::uint64_t{first_node} << 32) | node) + 0x9e37'79b9'7f4a'7c15;
  bits = (bits ^ (bits >> 30)) * 0xbf58'476d'1ce4'e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d0'49bb'1331'11eb;
  return bits ^ (bits >> 31);
}

}  // namespace

std::vector<NodeId> holders_of(NodeId first_node, std::uint32_t node_count,
                               const std::function<bool(NodeId)>& usable) {
  const auto weight_of = [first_node](NodeId node) { return weight(first_node, node); };
  std::vector<NodeId> holders;
  for (NodeId node = 0; node < node_count; ++node) {
    if (!usable(node)) continue;
    holders.insert(std::ranges::upper_bound(holders, weight_of(node), {}, weight_of), node);
    if (holders.size() > holders_per_rank) holders.pop_back();
  }
  return holders;
}

}  // namespace ferry::protocol::directory
