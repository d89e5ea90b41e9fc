// Scripted runs for bugs that random seeds meet only once in many thousands. A seed would stop
// showing its bug as soon as any code draws other random numbers. plant_bugs.py puts each bug back.
#include "base/timeouts/moves.h"
#include "protocol/tree/timing.h"
#include "simulator/agent.h"
#include "simulator/campaign.h"
#include "simulator/roll_site.h"

namespace ferry::simulator {
namespace {

namespace move = protocol::move;
namespace tree = protocol::tree;

constexpr Duration first_fault_at = 5s;

Scenario draw_job(Dice& dice, std::vector<NodeId> first_nodes) {
  Scenario scenario = draw_quiet_job(dice, std::move(first_nodes), 2s);
  scenario.must_not_stop = true;
  return scenario;
}

void run_for(Cluster& cluster, Duration time) {
  cluster.run_until(cluster.stage.now().time_since_epoch() + time);
}

// Returns whether the condition came true in time.
bool run_until(Cluster& cluster, Duration limit, const std::function<bool()>& condition) {
  for (Duration time = cluster.stage.now().time_since_epoch(); time < limit;) {
    cluster.run_until(time += 10ms);
    if (condition()) return true;
  }
  return false;
}

void move_rank(Cluster& cluster, Rank rank, NodeId from, NodeId to, NodeId witness) {
  Agent& source = *cluster.agent(from);
  source.later(0s, [=, &source] { source.moves.start(rank, to, witness); });
  run_for(cluster, 100ms);
  require(cluster.agent(to)->residents.contains(rank), "rank {} did not move", rank);
}

// Strangers listen on the ports of three dead agents, so each looks like an agent that lacks a
// core. Only the first is worth the long wait, whether one order tries them all or each has its
// own.
void try_silent_ports(Stage& stage, const std::vector<std::vector<NodeId>>& orders) {
  const Scenario scenario = draw_job(stage.dice, {1, 2});
  Cluster cluster(stage, scenario);
  cluster.run_until(first_fault_at);
  for (const NodeId node : {3, 4, 5}) cluster.crash(node, Power::reused);
  Agent& source = *cluster.agent(1);
  const move::Timing timing;
  const Duration limit = timing.starvation + 2 * timing.silence + 1s;
  for (const std::vector<NodeId>& destinations : orders) {
    source.later(0s, [&] { source.moves.order({{0}}, {.only = destinations}); });
    require(run_until(cluster, first_fault_at + limit, [&] { return !source.moves.has_orders(); }),
            "three silent ports hold a rank up for over {:g} s", to_seconds(limit));
  }
  require(stage.tally["moves refused"] == 3 && stage.now() > Instant(first_fault_at + limit - 2s),
          "the source did not try three ports and wait long for one");
  cluster.run_to_the_end();
}

void one_order_meets_silent_ports(Stage& stage) {
  try_silent_ports(stage, {{3, 4, 5}});
}

void three_orders_meet_silent_ports(Stage& stage) {
  try_silent_ports(stage, {{3}, {4}, {5}});
}

// What an agent without ranks first tells a parent.
std::shared_ptr<const Packet> first_heartbeat_of(const Agent& agent) {
  const tree::Record record{.report = {.node = agent.self, .incarnation = agent.incarnation},
                            .version = 1,
                            .in_touch = true};
  return std::make_shared<const Packet>(tree::Message(
      tree::Heartbeat{.incarnation = agent.incarnation, .changes = {0, 1, {record}}}));
}

// A rank moves unseen by the root, and its source restarts. The root suspects that the rank is lost
// and calls the roll, which only the destination fails to answer. Then an old heartbeat of the
// destination reaches a node that has answered, and makes the destination look present and empty.
void an_old_heartbeat_follows_a_roll_call(Stage& stage) {
  constexpr NodeId root = 0, relay = 1, source = 3, destination = 5;
  const Scenario scenario = draw_job(stage.dice, {source, 2});
  Cluster cluster(stage, scenario);
  cluster.run_until(first_fault_at + stage.dice.span(1ms, 1s));
  cluster.network.part({root}, {source, destination});
  Agent& agent = *cluster.agent(source);
  agent.later(0s, [&] { agent.moves.start(0, destination, relay); });
  run_for(cluster, 100ms);
  require(cluster.agent(destination)->residents.contains(0), "the rank did not move");
  cluster.switch_off_drained(source, Power::killed);
  cluster.network.heal();
  cluster.network.part({destination}, {0, 1, 2, 3, 4});
  cluster.restart(source, false);
  run_for(cluster, 1500ms);
  cluster.agent(relay)->deliver(destination, first_heartbeat_of(*cluster.agent(destination)));
  run_for(cluster, 10s);
  cluster.network.heal();
  cluster.run_to_the_end();
}

// A host dies silently, and each root is drained when it is more than halfway to the error. An
// successor counts anew, so the error is on time only if the first root stays.
void roots_are_drained_while_a_rank_is_missing(Stage& stage) {
  const Scenario scenario = draw_job(stage.dice, {4, 5});
  const Duration loss = tree::Timing(scenario.spec.node_timeout).loss;
  const Duration term = stage.dice.span(loss * 6 / 10, loss * 9 / 10);
  Cluster cluster(stage, scenario);
  cluster.run_until(first_fault_at);
  cluster.crash(5, Power::off);
  for (const NodeId root : {0, 1, 2}) {
    Agent& agent = *cluster.agent(root);
    agent.later(term * (root + 1), [&agent] { agent.moves.drain({}, [] {}); });
  }
  const Duration limit = loss + 5s;
  require(run_until(cluster, first_fault_at + limit, [&] { return !cluster.any_rank_runs(); }) &&
              stage.tally["jobs stopped"] > 0,
          "no error has come {:g} s after a rank was lost", to_seconds(limit));
}

// Node 5 has rank 0 under a new agent. The old agent comes back while the new one is cut off from
// the root, and must not pass for the node.
void an_old_spare_returns_while_its_successor_is_cut_off(Stage& stage) {
  constexpr NodeId source = 1, spare = 5;
  const Scenario scenario = draw_job(stage.dice, {source, 2});
  Cluster cluster(stage, scenario);
  cluster.run_until(first_fault_at);
  const Duration delay = 5s;
  cluster.replace(spare, delay);
  require(run_until(cluster, 20s, [&] { return cluster.agent(spare) != nullptr; }),
          "no offer came");
  require(cluster.old_agent(spare) != nullptr, "the offer does not name the old agent");
  run_for(cluster, delay - 2s);
  Agent& agent = *cluster.agent(source);
  agent.later(0s, [&] { agent.moves.start(0, spare, 3); });
  run_for(cluster, 1s);
  require(cluster.agent(spare)->residents.contains(0), "the rank did not move");
  // A late answer to the old agent reaches the new one, which then stands still.
  const tree::Message late = tree::Replaced{cluster.old_agent(spare)->incarnation};
  cluster.agent(spare)->deliver(0, std::make_shared<const Packet>(late));
  run_for(cluster, 10ms);
  cluster.agent(spare)->pause_for(15s);
  run_for(cluster, 20s);
  require(cluster.old_agent(spare) == nullptr, "the replaced agent is still in the job");
  cluster.run_to_the_end();
}

// The old agent was the root, and comes back to its former children while it cannot reach the node
// that has offered its place. Two trees with the same root would never merge.
void an_old_root_returns_to_its_children(Stage& stage) {
  const Scenario scenario = draw_job(stage.dice, {3, 4});
  Cluster cluster(stage, scenario);
  cluster.run_until(first_fault_at);
  cluster.replace(0, 15s);
  require(run_until(cluster, 30s, [&] { return cluster.agent(0) != nullptr; }), "no offer came");
  require(cluster.old_agent(0) != nullptr, "the offer does not name the old agent");
  run_for(cluster, 14s);
  const tree::Identity old{0, cluster.old_agent(0)->incarnation};
  for (NodeId node = 0; node < scenario.spec.node_count(); ++node)
    require(cluster.agent(node)->tree.is_replaced(old), "node {} would listen to the old agent",
            node);
  cluster.network.part({0}, {1});
  run_for(cluster, 10s);
  require(cluster.old_agent(0) == nullptr, "the replaced agent is still in the job");
  cluster.network.heal();
  cluster.run_to_the_end();
}

// Node 0 is drained and restarts, and is a root that knows nothing. The replaced agent of node 1
// reaches it before its successor does, with a table in which the ranks are still on node 0.
void a_new_root_hears_a_replaced_agent_first(Stage& stage) {
  Scenario scenario = draw_job(stage.dice, {0, 0});
  scenario.spec.nodes.resize(2);
  Cluster cluster(stage, scenario);
  cluster.run_until(first_fault_at);
  const Duration delay = 3s;
  cluster.replace(1, delay);
  require(run_until(cluster, 20s, [&] { return cluster.agent(1) != nullptr; }), "no offer came");
  run_for(cluster, delay - 1s);
  Agent& source = *cluster.agent(0);
  for (const Rank rank : {0, 1}) source.later(0s, [&source, rank] { source.moves.start(rank, 1); });
  run_for(cluster, 500ms);
  cluster.agent(1)->pause_for(10s);
  cluster.switch_off_drained(0, Power::killed);
  cluster.restart(0, false);
  cluster.run_to_the_end();
}

// The root has yet to hear of the new agent that takes rank 0. The old one answers the roll call.
void an_old_agent_answers_for_the_one_that_has_the_rank(Stage& stage) {
  constexpr NodeId source = 1, spare = 5;
  const Scenario scenario = draw_job(stage.dice, {source, 2});
  Cluster cluster(stage, scenario);
  cluster.run_until(first_fault_at);
  cluster.network.part({spare}, {0, source, 3, 4});
  run_for(cluster, 20s);
  cluster.replace(spare, 0s);
  require(run_until(cluster, 50s, [&] { return cluster.agent(spare) != nullptr; }),
          "no offer came");
  run_for(cluster, 100ms);
  cluster.network.mend(source, spare);
  cluster.network.mend(spare, source);
  move_rank(cluster, 0, source, spare, 3);
  run_for(cluster, 10s);
  cluster.network.heal();
  cluster.run_to_the_end();
}

// The root hears of two moves only from their sources. The second destination has answered the roll
// call that the first move caused, before it had its rank.
void a_rank_moves_during_a_roll_call(Stage& stage) {
  constexpr NodeId root = 0, witness = 3;
  const Scenario scenario = draw_job(stage.dice, {1, 2});
  Cluster cluster(stage, scenario);
  cluster.run_until(first_fault_at + stage.dice.span(1ms, 1s));
  const auto move_unseen = [&](Rank rank, NodeId from, NodeId to) {
    for (const NodeId node : {from, to}) cluster.network.cut(node, root);
    move_rank(cluster, rank, from, to, witness);
    cluster.network.mend(from, root);
    cluster.agent(from)->on_trouble(root);  // so it reports again
  };
  move_unseen(0, 1, 5);
  run_for(cluster, 700ms);
  move_unseen(1, 2, 4);
  run_for(cluster, 10ms);
  cluster.network.mend(5, root);
  run_for(cluster, 1500ms);
  cluster.network.heal();
  cluster.run_to_the_end();
}

// Node 0 misses a replacement, and then has the only rank, so it looks for nobody. The new machine
// is the root of the others, and finds it.
void a_new_machine_probes_a_node_that_does_not_know_it(Stage& stage) {
  RollSite site(stage, 3, 2);
  const auto wait = [&](Duration time) {
    for (const Instant end = stage.now() + time; stage.scheduler.run_next(end);) {
    }
  };
  wait(first_fault_at);
  site.move_ranks(0, 2);
  site.drain(1, {protocol::ledger::Holder::user}, [] {});
  wait(5s);
  site.agent(0)->cut_off_until = stage.now() + 40s;
  wait(15s);
  for (int tries = 0; !site.replace(1); ++tries) require(tries < 100, "node 1 is not replaced");
  wait(15s);
  site.move_ranks(2, 0);
  wait(1min);
  site.check_that_all_agree();
}

// The destination dies at the consent, so only the witness can give the rank back.
void a_witness_is_drained_in_the_vote(Stage& stage) {
  constexpr NodeId witness = 3, destination = 5;
  const Scenario scenario = draw_job(stage.dice, {1, 2});
  Cluster cluster(stage, scenario);
  cluster.run_until(first_fault_at);
  Agent& source = *cluster.agent(1);
  cluster.on_move_step = [&](const Cluster::OpenMove&) {
    protocol::NodeReport report;
    source.moves.describe(report);
    if (report.moves.empty() || report.moves[0].phase != protocol::MovePhase::commit) return;
    if (cluster.agent(destination) == nullptr) return;
    cluster.crash(destination, Power::off);
    cluster.agent(witness)->later(0s, [&] {
      cluster.agent(witness)->moves.drain({}, [&] {
        stage.scheduler.after(0s, [&] { cluster.switch_off_drained(witness, Power::off); });
      });
    });
  };
  source.later(0s, [&] { source.moves.start(0, destination, witness); });
  cluster.run_to_the_end();
  require(cluster.agent(witness) == nullptr, "the witness was not drained");
}

// A replay that never ends does not hang the job, so random runs cannot notice it.
void a_drain_with_twins_ends(Stage& stage) {
  const Scenario scenario = draw_job(stage.dice, {1, 2});
  Cluster cluster(stage, scenario);
  cluster.run_until(first_fault_at);
  Agent& source = *cluster.agent(1);
  source.later(0s, [&] { source.moves.order({{0}}, {.method = move::Method::replay}); });
  const Duration limit = timeouts::twin_catch_up + 5s;
  require(run_until(cluster, first_fault_at + limit, [&] { return !source.residents.contains(0); }),
          "a rank with a twin has not left after {:g} s", to_seconds(limit));
  cluster.run_to_the_end();
}

constexpr std::pair<const char*, void (*)(Stage&)> regressions[] = {
    {"a drain with twins ends", a_drain_with_twins_ends},
    {"a new root hears a replaced agent first", a_new_root_hears_a_replaced_agent_first},
    {"a new machine probes a node that does not know it",
     a_new_machine_probes_a_node_that_does_not_know_it},
    {"a rank moves during a roll call", a_rank_moves_during_a_roll_call},
    {"an old agent answers for the one that has the rank",
     an_old_agent_answers_for_the_one_that_has_the_rank},
    {"a witness is drained in the vote", a_witness_is_drained_in_the_vote},
    {"one order meets silent ports", one_order_meets_silent_ports},
    {"three orders meet silent ports", three_orders_meet_silent_ports},
    {"an old heartbeat follows a roll call", an_old_heartbeat_follows_a_roll_call},
    {"an old spare returns while its successor is cut off",
     an_old_spare_returns_while_its_successor_is_cut_off},
    {"an old root returns to its children", an_old_root_returns_to_its_children},
    {"roots are drained while a rank is missing", roots_are_drained_while_a_rank_is_missing}};

}  // namespace

bool try_regressions(std::uint64_t first_seed, std::uint64_t count) {
  bool passed = true;
  for (const auto& [name, run] : regressions) {
    std::uint64_t seed = first_seed;
    try {
      for (; seed < first_seed + count; ++seed) {
        Stage stage{Dice(seed), count == 1};
        run(stage);
      }
      fmt::print("{} runs passed: {}\n", count, name);
    } catch (const Violation& violation) {
      fmt::print("violation in seed {} of \"{}\": {}\n", seed, name, violation.what());
      passed = false;
    }
  }
  return passed;
}

}  // namespace ferry::simulator
