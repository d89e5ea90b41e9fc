// Cuts that outlast the node timeout. The nemesis makes none, because after one almost any ending
// is allowed. Here the ending is known.
#include "simulator/agent.h"
#include "simulator/campaign.h"

namespace ferry::simulator {
namespace {

constexpr Duration node_timeout = quiet_job_node_timeout;

void cut_two_hosts(Stage& stage) {
  const NodeId host = stage.dice.below(5);
  Scenario scenario = draw_quiet_job(stage.dice, {host, 5}, 10s);
  const bool lasts = stage.dice.percent(50);
  scenario.must_not_stop = !lasts;
  Cluster cluster(stage, scenario);
  cluster.run_until(10s - 1ms);
  stage.dice.percent(50) ? cluster.network.cut(host, 5) : cluster.network.part({host}, {5});
  cluster.run_until(10s + node_timeout - stage.dice.span(1ms, 10s));
  require(stage.tally["warnings of a cut"] > 0, "nobody warns of the cut");
  require(stage.tally["jobs stopped"] == 0, "a cut within the node timeout stops the job");
  if (!lasts) {
    cluster.network.heal();
    return cluster.run_to_the_end();
  }
  cluster.run_until(10s + node_timeout + 30s);
  require(stage.tally["jobs stopped"] > 0 && !cluster.any_rank_runs(), "the job hangs in a cut");
}

// The source is cut off with a spare when all its ranks are in the vote. If the witness gives them
// to the destination, nothing that the two exiles conclude may stop the job.
void exile_a_source(Stage& stage) {
  const NodeId source = stage.dice.below(2);
  std::vector<NodeId> first_nodes(stage.dice.between(2, 3), source);
  Scenario scenario = draw_quiet_job(stage.dice, first_nodes, 20s);
  scenario.work_max = 20us;
  scenario.must_not_stop = true;
  Cluster cluster(stage, scenario);
  cluster.run_until(5s);
  Agent& agent = *cluster.agent(source);
  agent.later(0s, [&] { agent.moves.start(0, 5), agent.moves.start(1, 5); });
  const auto ranks_in_vote = [&] {
    protocol::NodeReport report;
    agent.moves.describe(report);
    return std::ranges::count(report.moves, protocol::MovePhase::commit,
                              &protocol::MoveReport::phase);
  };
  Duration time = stage.now().time_since_epoch();
  while (ranks_in_vote() < 2 && time < 6s) cluster.run_until(time += 20us);
  cluster.run_until(time + stage.dice.span(10us, 500us));
  cluster.network.part({0, 1}, {2, 3, 4, 5});
  cluster.run_until(15s);
  if (ranks_in_vote() < 2 || cluster.agent(5)->residents.size() < 2) return;
  ++stage.tally["sources exiled"];
  cluster.run_until(15s + stage.dice.between(0, 40) * node_timeout / 10);
  cluster.network.heal();
  cluster.run_to_the_end();
}

// With the default timeout. Every node is cut off from every other, or else a host dies.
void lose_the_switch_or_a_host(Stage& stage) {
  const NodeId host = stage.dice.below(5);
  Scenario scenario = draw_quiet_job(stage.dice, {host, 5}, 20s);
  const bool dies = stage.dice.percent(50);
  scenario.must_not_stop = !dies;
  scenario.spec.node_timeout = timeouts::default_node_timeout;
  scenario.heal_at = 10s + scenario.spec.node_timeout - stage.dice.span(1ms, 9min);
  Cluster cluster(stage, scenario);
  cluster.run_until(10s);
  if (dies) {
    cluster.crash(host, Power::killed);
    cluster.run_until(40s);
    return require(stage.tally["jobs stopped"] > 0, "the job waits for a dead agent");
  }
  for (NodeId from = 0; from < 6; ++from) {
    for (NodeId to = 0; to < 6; ++to) cluster.network.cut(from, to);
  }
  cluster.run_until(scenario.heal_at);
  cluster.network.heal();
  cluster.run_to_the_end();
}

}  // namespace

bool try_long_cuts(std::uint64_t first_seed, std::uint64_t count) {
  std::uint64_t exiles = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + count; ++seed) {
    try {
      Stage stage{Dice(seed), count == 1};
      seed % 4 == 0 ? cut_two_hosts(stage) : exile_a_source(stage);
      if (seed % 10 == 0) {
        Stage outage{Dice(seed), count == 1};
        lose_the_switch_or_a_host(outage);
      }
      exiles += stage.tally["sources exiled"];
    } catch (const Violation& violation) {
      fmt::print("violation in seed {}: {}\n", seed, violation.what());
      return false;
    }
  }
  fmt::print("{} long cuts ended as they must; {} exiled a source\n", count, exiles);
  return exiles >= count / 100;
}

}  // namespace ferry::simulator
