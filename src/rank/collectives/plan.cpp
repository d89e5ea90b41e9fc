#include "rank/collectives/plan.h"

#include <numeric>
#include <utility>

namespace ferry::rank::collectives {
namespace {

struct Subtree {
  static constexpr int mixed = -1;

  std::size_t begin;
  std::size_t end;
  int team;
};

// The largest subtrees that lie within one team each, in the order of the tree.
std::vector<Subtree> cut_by_team(const Roster& roster, const Tree& tree) {
  std::vector<Subtree> stack;
  std::vector<Subtree> found;
  for (std::size_t index = 0; index < tree.size(); ++index) {
    if (tree[index] != combine_two) {
      stack.push_back({index, index + 1, roster.team_of[tree[index]]});
      continue;
    }
    const Subtree right = stack.back();
    stack.pop_back();
    const Subtree left = stack.back();
    if (left.team != right.team) found.insert(found.end(), {left, right});
    stack.back() = {left.begin, index + 1, left.team == right.team ? left.team : Subtree::mixed};
  }
  std::erase_if(found, [](const Subtree& each) { return each.team == Subtree::mixed; });
  std::ranges::sort(found, {}, &Subtree::begin);
  return found;
}

Tree with_places(const Roster& roster, std::span<const int> entries) {
  Tree tree;
  for (const int entry : entries)
    tree.push_back(entry == combine_two ? entry : roster.place_of[entry]);
  return tree;
}

Plan plan_across_teams(const Roster& roster, const Tree& tree, const Arithmetic& arithmetic) {
  const std::vector<Subtree> subtrees = cut_by_team(roster, tree);
  Plan plan{&arithmetic, {}, std::vector<int>(roster.team_count() + 1)};
  for (const Subtree& each : subtrees) ++plan.first_partials[each.team + 1];
  std::partial_sum(plan.first_partials.begin(), plan.first_partials.end(),
                   plan.first_partials.begin());
  std::vector<int> next_numbers = plan.first_partials;
  std::size_t copied = 0;
  for (const auto& [begin, end, team] : subtrees) {
    plan.top.insert(plan.top.end(), begin - std::exchange(copied, end), combine_two);
    plan.top.push_back(next_numbers[team]++);
    if (team == roster.team)
      plan.partials.push_back(
          {{.tree = with_places(roster, std::span(tree).subspan(begin, end - begin))}});
  }
  plan.top.insert(plan.top.end(), tree.size() - copied, combine_two);
  return plan;
}

}  // namespace

Order cheapest_order(const Roster& roster) {
  Tree tree;
  for (const std::vector<int>& team : roster.teams) {
    for (const int rank : team) {
      tree.push_back(rank);
      if (rank != team.front()) tree.push_back(combine_two);
    }
    if (&team != &roster.teams.front()) tree.push_back(combine_two);
  }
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
