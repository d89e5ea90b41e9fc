#include "agent/tree/wait_notice.h"

#include <fmt/format.h>

#include "base/hostlist.h"

namespace ferry::agent {

namespace tree = protocol::tree;

std::string name_missing_hosts(std::span<const protocol::NodeSpec> nodes,
                               const tree::Overview& overview) {
  std::set<NodeId> hosts;
  for (const tree::RankView& rank : overview.ranks) {
    if (!rank.accounted) hosts.insert(rank.location.node);
  }
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const NodeId host : hosts) names.push_back(nodes[host].name);
  return compress_hostlist(names);
}

std::string describe(const tree::Waiting& waiting, const protocol::JobSpec& spec,
                     const tree::Member& member) {
  const bool is_alone = !member.parent() && member.child_count() == 0;
  const std::string hosts = name_missing_hosts(spec.nodes, member.guess_overview());
  return fmt::format(
      "waiting for {}, out of touch for {:.0f} s; the node timeout is {:g} s, and `ferry set "
      "node-timeout` changes it",
      is_alone || hosts.empty() ? "the job's nodes" : hosts, to_seconds(waiting.length),
      to_seconds(member.timing().timeout));
}

std::string describe(const tree::WaitOver& over) {
  return fmt::format("every node with ranks is back after {:.0f} s, and the job goes on",
                     to_seconds(over.length));
}

}  // namespace ferry::agent
