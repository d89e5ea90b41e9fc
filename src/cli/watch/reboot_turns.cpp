#include "cli/watch/reboot_turns.h"

#include <algorithm>

namespace ferry::cli {

std::vector<NodeId> choose_reboot_turns(std::span<const Standing> nodes) {
  const auto count = [&](Standing standing) { return std::ranges::count(nodes, standing); };
  // With no spare to wait for, one node's ranks must fit into the free slots of the others.
  const bool lacks_spares = count(Standing::spare) + count(Standing::returns) == 0;
  const auto room = (lacks_spares ? 1 : count(Standing::spare)) - count(Standing::leaves);
  std::vector<NodeId> chosen;
  for (NodeId node = 0; node < nodes.size() && std::ssize(chosen) < room; ++node) {
    if (nodes[node] == Standing::waits) chosen.push_back(node);
  }
  return chosen;
}

}  // namespace ferry::cli
