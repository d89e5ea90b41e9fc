#include "protocol/borrow/roles.h"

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

std::optional<NodeId> home_of(const JobSpec& spec, const std::string& role,
                              std::optional<NodeId> leaving) {
  const auto joined_at = [&](NodeId node) {
    return spec.nodes[node].former.empty() ? Duration() : spec.nodes[node].former.back().until;
  };
  std::optional<NodeId> longest;
  for (NodeId node = 0; node < spec.node_count(); ++node) {
    if (spec.nodes[node].is_vacant() || spec.nodes[node].role != role || node == leaving) continue;
    if (!longest || joined_at(node) < joined_at(*longest)) longest = node;
  }
  return longest;
}

bool stands_for_first_node(const JobSpec& spec, NodeId place) {
  const NodeSpec& machine = spec.nodes[place];
  return machine.generation() > 0 && !machine.is_vacant() &&
         std::ranges::any_of(spec.first_nodes,
                             [&](NodeId first) { return spec.nodes[first].role == machine.role; });
}

const std::string& first_machine_of(const NodeSpec& place) {
  return place.former.empty() ? place.name : place.former.front().name;
}

NodeSpec vacated(NodeSpec place, Duration now) {
  place.former.push_back({place.name, now});
  place.vacate();
  place.allocation.clear();
  place.may_lack_no_kill = place.under_other_scheduler = false;
  return place;
}

bool shows(const NodeSpec& place, const NodeSpec& ordered) {
  return place.former.size() >= ordered.former.size() &&
         place.former[ordered.former.size() - 1].until == ordered.former.back().until;
}

std::vector<NodeSpec> as_homes(const JobSpec& spec) {
  std::vector<NodeSpec> nodes = spec.nodes;
  if (!spec.rejoin_config.borrows) return nodes;
  for (const NodeId first : std::set(spec.first_nodes.begin(), spec.first_nodes.end())) {
    if (nodes[first].former.empty()) continue;
    const std::optional<NodeId> home = home_of(spec, nodes[first].role);
    if (!home || *home == first) continue;
    std::vector<FormerMachine>& former = nodes[*home].former;
    former.insert(former.begin(), nodes[first].former.begin(), nodes[first].former.end());
    nodes[first].former.clear();
  }
  return nodes;
}

}  // namespace ferry::protocol::borrow
