#include "image/numa/policy.h"

#include <fmt/format.h>
#include <linux/mempolicy.h>

#include <algorithm>

#include "image/numa/node_mask.h"

namespace ferry::image {

int NumaPolicy::kind() const {
  return mode & ~MPOL_MODE_FLAGS;
}

std::string describe(const NumaPolicy& policy) {
  constexpr std::array names{"default",        "preferred",          "bind", "interleave", "local",
                             "preferred-many", "weighted-interleave"};
  const std::size_t kind = policy.kind();
  return fmt::format("{}{}{}", kind < names.size() ? names[kind] : "unknown",
                     policy.nodes.empty() ? "" : "=", fmt::join(policy.nodes, ","));
}

PolicyQuery::PolicyQuery(Calls& calls, std::optional<Address> address)
    : mode_(calls.place(std::int32_t{MPOL_DEFAULT})), mask_(calls.place(NodeMask())) {
  calls.attempt(SYS_get_mempolicy, mode_, mask_, nodes_max, address.value_or(0),
                address ? MPOL_F_ADDR : 0);
}

NumaPolicy PolicyQuery::answer(const Calls& calls) const {
  const auto mode = calls.fetch<std::int32_t>(mode_);
  if (mode == MPOL_DEFAULT) return {};
  const Nodes nodes = nodes_in(calls.fetch<NodeMask>(mask_));
  return {mode, {nodes.begin(), nodes.end()}};
}

Result<std::vector<NumaPolicy>> read_policies(Tracee& tracee, std::span<const Address> addresses) {
  constexpr std::size_t batch_max = 4096;  // their answers fit the stub's workspace
  std::vector<NumaPolicy> policies;
  while (policies.size() < addresses.size()) {
    const auto rest = addresses.subspan(policies.size());
    Calls calls(tracee);
    std::vector<PolicyQuery> queries;
    for (const Address address : rest.first(std::min(batch_max, rest.size())))
      queries.emplace_back(calls, address);
    FERRY_TRY(calls.run());
    for (const PolicyQuery& query : queries) policies.push_back(query.answer(calls));
  }
  return policies;
}

// A policy for all nodes stays a policy for all nodes. The program may use its node numbers again
// later, so the policy is also not equivalent if one of those numbers is missing.
TranslatedPolicy translate(const NumaPolicy& policy, const NodeMap& node_map) {
  if (policy.nodes.empty() || (policy.mode & MPOL_F_RELATIVE_NODES) != 0) return {policy};
  Nodes old_nodes(policy.nodes.begin(), policy.nodes.end());
  std::erase_if(old_nodes, [&](int node) { return !node_map.source_nodes().contains(node); });
  const bool single = policy.kind() == MPOL_PREFERRED;
  Nodes nodes = old_nodes == node_map.source_nodes() && !single ? node_map.destination_nodes()
                                                                : node_map.translate(old_nodes);
  if (nodes.empty()) return {{}, false};
  if (single) nodes = {*nodes.begin()};
  return {{policy.mode, {nodes.begin(), nodes.end()}},
          nodes.size() >= old_nodes.size() &&
              std::ranges::includes(node_map.destination_nodes(), old_nodes)};
}

Result<> check_nodes_remain(const NumaPolicy& policy, const NodeMap& node_map,
                            const AcceptedLosses& accepted) {
  if (policy.nodes.empty() || (policy.mode & MPOL_F_RELATIVE_NODES) != 0 ||
      std::ranges::includes(node_map.destination_nodes(), node_map.source_nodes()))
    return {};
  return accepted.check(Loss::numa_nodes,
                        "it has the NUMA policy {}, and could fail to set another: it knows the "
                        "NUMA nodes [{}], and the destination has [{}]",
                        describe(policy), fmt::join(node_map.source_nodes(), ","),
                        fmt::join(node_map.destination_nodes(), ","));
}

}  // namespace ferry::image
