// What a drain costs in messages: those of a run with the drain, less those of a run without.
#include "simulator/agent.h"
#include "simulator/campaign.h"

namespace ferry::simulator {
namespace {

constexpr std::int64_t drain_messages_max = 800;

Tally count_from_drain_to_late_pairs(const Scenario& scenario, bool with_drain) {
  const NodeId drained_node = scenario.spec.first_nodes.front();
  Stage stage{Dice(1)};
  Cluster cluster(stage, scenario);
  cluster.run_until(halo_drain_at);
  stage.tally.clear();
  const auto switch_off = [&] {
    stage.scheduler.after(0s, [&] { cluster.switch_off_drained(drained_node, Power::off); });
  };
  Agent* agent = cluster.agent(drained_node);
  if (with_drain) agent->later(0s, [&] { agent->moves.drain({}, switch_off); });
  cluster.run_until(late_pairs_at - 1ms);
  Tally tally = stage.tally;
  if (!with_drain) return tally;
  require(cluster.agent(drained_node) == nullptr, "the drain did not finish");
  cluster.run_to_the_end();
  return tally;
}

struct Cost {
  std::int64_t all = 0;
  std::int64_t outside_tree = 0;
};

Cost print_cost(std::uint32_t rank_count, std::uint32_t node_count, NodeId drained) {
  const Scenario scenario = halo_scenario(rank_count, node_count, drained);
  Tally undisturbed = count_from_drain_to_late_pairs(scenario, false);
  fmt::print("{} ranks on {} nodes, the 4 on node {} drained:\n", rank_count, node_count, drained);
  Cost cost;
  for (const auto& [what, count] : count_from_drain_to_late_pairs(scenario, true)) {
    if (!what.starts_with("control")) continue;
    const auto extra = static_cast<std::int64_t>(count - undisturbed[what]);
    fmt::print("{:12} {}\n", extra, what);
    cost.all += extra;
    if (what != "control: tree") cost.outside_tree += extra;
  }
  fmt::print("{:12} in all\n", cost.all);
  return cost;
}

}  // namespace

// A node with others below it in the tree also has to hand those over. That part is only shown.
bool compare_scale(std::uint32_t rank_count, std::uint32_t node_count) {
  try {
    const Cost small = print_cost(128, 33, 31);
    const Cost leaf = print_cost(rank_count, node_count, node_count - 2);
    const Cost inner = print_cost(rank_count, node_count, 1);
    require(leaf.all < drain_messages_max, "a drain takes {} control messages", leaf.all);
    const std::int64_t large = std::max(leaf.outside_tree, inner.outside_tree);
    require(large <= small.outside_tree * 21 / 20, "the cost has grown from {} to {}",
            small.outside_tree, large);
    return true;
  } catch (const Violation& violation) {
    fmt::print("violation: {}\n", violation.what());
    return false;
  }
}

}  // namespace ferry::simulator
