#include "rank/collectives/plan.h"

#include <bit>
#include <numeric>

#include "rank/collectives/subtrees.h"

namespace ferry::rank::collectives {
namespace {

Tree with_places(const Roster& roster, std::span<const int> entries) {
  Tree tree;
  for (const int entry : entries)
    tree.push_back(entry == combine_two ? entry : roster.place_of[entry]);
  return tree;
}

Plan plan_across_teams(const Roster& roster, const Tree& tree, const Arithmetic& arithmetic) {
  const std::vector<Subtree> subtrees = cut_by_owner(tree, roster.team_of);
  Plan plan{&arithmetic, {}, std::vector<int>(roster.team_count() + 1)};
  for (const Subtree& each : subtrees) ++plan.first_partials[each.owner + 1];
  std::partial_sum(plan.first_partials.begin(), plan.first_partials.end(),
                   plan.first_partials.begin());
  std::vector<int> next_numbers = plan.first_partials;
  plan.top = tree_above({0, tree.size(), Subtree::mixed}, subtrees, next_numbers);
  plan.rounds = plan_rounds(roster, plan.top, plan.first_partials);
  for (const auto& [begin, end, team] : subtrees) {
    if (team == roster.team)
      plan.partials.push_back(
          {{.tree = with_places(roster, std::span(tree).subspan(begin, end - begin))}});
  }
  return plan;
}

}  // namespace

// The teams make a balanced tree, so that each group of a round has few partial results.
Order cheapest_order(const Roster& roster) {
  Tree tree;
  unsigned teams_added = 0;
  for (const std::vector<int>& team : roster.teams) {
    for (const int rank : team) {
      tree.push_back(rank);
      if (rank != team.front()) tree.push_back(combine_two);
    }
    tree.insert(tree.end(), std::countr_zero(++teams_added), combine_two);
  }
  tree.insert(tree.end(), std::popcount(teams_added) - 1, combine_two);
  return {{.tree = tree}};
}

std::optional<Plan> make_plan(const Roster& roster, const Order& order,
                              const Arithmetic& arithmetic) {
  if (roster.team_count() == 1) return Plan{&arithmetic, {order}, {0, 1}, {0}};
  if (order.size() > 1) return std::nullopt;
  return plan_across_teams(roster, order.front().tree, arithmetic);
}

std::vector<Stage> make_stages(const Roster& roster, const Order& order,
                               const Arithmetic& arithmetic) {
  if (std::optional<Plan> whole = make_plan(roster, order, arithmetic))
    return {{.plan = std::move(*whole)}};
  std::vector<Stage> stages;
  for (const auto& [end_offset, tree] : order)
    stages.push_back({end_offset, plan_across_teams(roster, tree, arithmetic)});
  return stages;
}

Notes Plan::compute_partial(int number, std::span<const std::byte*> operands, std::size_t offset,
                            MutableByteView out) const {
  const Order& order = partials[number];
  auto section = std::ranges::upper_bound(order, offset, {}, &Section::end_offset);
  Notes notes = 0;
  // Only a team that is alone has several sections, and it has one partial result.
  for (; section->end_offset - offset < out.size(); ++section) {
    const std::size_t bytes = section->end_offset - offset;
    notes |= evaluate(*arithmetic, section->tree, operands, out.first(bytes));
    for (const std::byte*& operand : operands) operand += bytes;
    offset += bytes;
    out = out.subspan(bytes);
  }
  return notes | evaluate(*arithmetic, section->tree, operands, out);
}

}  // namespace ferry::rank::collectives
