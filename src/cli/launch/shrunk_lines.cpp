#include "cli/launch/shrunk_lines.h"

#include <algorithm>

#include "scheduler/allocation.h"

namespace ferry::cli {

std::optional<RunOptions> fit_to_remaining_nodes(RunOptions options, const Nodes& nodes) {
  const auto allocated = scheduler::own_nodes(std::nullopt);
  if (nodes.gone.empty() || !allocated || !options.rank_file.empty()) return std::nullopt;
  std::uint64_t slots = 0;
  for (const scheduler::AllocatedNode& node : *allocated) slots += node.slots.value_or(0);
  std::uint64_t ranks = 0;
  for (const PartOptions& part : options.parts) ranks += part.ranks.value_or(0);
  if (ranks > slots) return std::nullopt;
  options.oversubscribe = true;

  PartOptions& part = options.parts.front();
  const auto left = static_cast<std::uint32_t>(nodes.hosts.size() - nodes.spares);
  if (options.parts.size() > 1 || !part.node_count || part.node_count->least <= left)
    return options;
  const std::uint32_t asked = part.node_count->least;
  if (asked > left + nodes.gone.size()) return std::nullopt;
  const bool lacks_place = std::ranges::any_of(nodes.vacancies, [&](const Vacancy& vacancy) {
    return vacancy.substitute.empty() && nodes.places.has_own_place(vacancy.node);
  });
  if (part.mapping.ranks_per_node && !part.ranks) part.ranks = *part.mapping.ranks_per_node * asked;
  if (part.ranks == asked && !lacks_place) part.ranks = left;
  part.mapping.ranks_per_node.reset();
  part.node_count = {left, left};
  return options;
}

}  // namespace ferry::cli
