#include "cli/launch/default_spares.h"

#include <algorithm>

#include "scheduler/allocation.h"
#include "scheduler/granted_nodes.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

// Hydra's rules crowd nodes where the others refuse.
std::size_t ranks_without_slot(const Nodes& nodes, const Mapping& mapping) {
  std::vector<std::uint32_t> ranks_on(nodes.hosts.size());
  return std::ranges::count_if(mapping.first_nodes, [&](NodeId node) {
    return ++ranks_on[node] > nodes.hosts[node].slots.value_or(UINT32_MAX);
  });
}

// Whoever sets FERRY_SPARES has asked the scheduler for extra nodes. A site's file knows nothing
// of the job.
bool must_keep_rank_count() {
  return scheduler::variable("FERRY_SPARES").empty() &&
         (scheduler::in_allocation() || scheduler::in_job_of_other_scheduler());
}

}  // namespace

Result<Mapping> map_beside_default_spares(const RunOptions& options, Nodes& nodes,
                                          const std::function<Result<Mapping>()>& map) {
  if (options.spares || nodes.spares == 0) return map();
  const Nodes planned = nodes;
  const auto map_with = [&](std::size_t spares) {
    nodes = planned;
    for (; nodes.spares > spares; --nodes.spares) {
      const Host& host = nodes.hosts[nodes.hosts.size() - nodes.spares];
      if (nodes.allocated_tasks) *nodes.allocated_tasks += host.usual_ranks.value_or(0);
    }
    return map();
  };
  const Result<Mapping> without = map_with(0);
  for (std::size_t spares = planned.spares; spares > 0; --spares) {
    Result<Mapping> mapping = map_with(spares);
    if (!without) return mapping;
    if (!mapping || ranks_without_slot(nodes, *mapping) > ranks_without_slot(nodes, *without))
      continue;
    if (!must_keep_rank_count() || mapping->part_sizes == without->part_sizes) return mapping;
  }
  return map_with(0);
}

}  // namespace ferry::cli
