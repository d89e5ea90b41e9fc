#include "protocol/borrow/roles.h"

#include <map>
#include <set>

namespace ferry::protocol::borrow {

void add_vacant_places(JobSpec& spec) {
  for (NodeSpec& node : spec.nodes) {
    if (node.role.empty()) node.role = node.name;
  }
  NodeSpec vacant;
  vacant.vacate();
  spec.nodes.resize(2 * spec.nodes.size() + 1, vacant);
}

std::vector<NodeSpec> as_homes(const JobSpec& spec) {
  std::vector<NodeSpec> nodes = spec.nodes;
  if (!spec.rejoin_config.borrows) return nodes;
  const auto joined_at = [&](NodeId node) {
    return spec.nodes[node].former.empty() ? Duration() : spec.nodes[node].former.back().until;
  };
  std::map<std::string, NodeId> present;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node].is_vacant()) continue;
    NodeId& longest = present.try_emplace(nodes[node].role, node).first->second;
    if (joined_at(node) < joined_at(longest)) longest = node;
  }
  for (const NodeId first : std::set(spec.first_nodes.begin(), spec.first_nodes.end())) {
    const auto home = present.find(nodes[first].role);
    if (home == present.end() || home->second == first) continue;
    std::vector<FormerMachine>& former = nodes[home->second].former;
    former.insert(former.begin(), nodes[first].former.begin(), nodes[first].former.end());
    nodes[first].former.clear();
  }
  return nodes;
}

}  // namespace ferry::protocol::borrow
