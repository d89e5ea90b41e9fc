#include "cli/status/parting.h"

#include "base/hostlist.h"
#include "base/log.h"
#include "protocol/group.h"
#include "protocol/placement/place.h"

namespace ferry::cli {

std::string describe_need_to_part(std::span<const protocol::NodeSpec> specs,
                                  std::span<const protocol::NodeView> nodes) {
  std::vector<std::string> names;
  for (const NodeId node : protocol::placement::find_nodes_that_need_parting(nodes))
    names.push_back(specs[node].name);
  if (names.empty()) return "";
  return fmt::format(
      "no node has the slots for all the ranks that began together on {}; unless the nodes share "
      "every disk, a drain needs a spare, --oversubscribe, or a job with --independent-ranks",
      compress_hostlist(names));
}

// No agent has reported its disks yet. Stand-in nodes are started in this process's own mounts.
void warn_of_need_to_part(const protocol::JobSpec& spec) {
  if (spec.native || spec.rejoin_config.borrows ||
      spec.agents.launcher == protocol::Launcher::stand_in)
    return;
  std::vector<protocol::NodeView> nodes;
  for (NodeId node = 0; node < spec.node_count(); ++node) {
    const std::vector<Rank> ranks = spec.first_ranks_on(node);
    const auto free_slots = static_cast<std::uint32_t>(spec.nodes[node].slots - ranks.size());
    nodes.push_back({{.node = node,
                      .free_slots = free_slots,
                      .largest_group = protocol::largest_group(spec, ranks)},
                     true});
  }
  if (const std::string text = describe_need_to_part(spec.nodes, nodes); !text.empty())
    say("{}", text);
}

}  // namespace ferry::cli
