// Agents that get so little CPU that every message waits for seconds.
#include "unit/protocol/tree/world.h"

namespace ferry::protocol::tree {
namespace {

// The mean number of nodes that a member writes to in 20 s, after which an idle connection closes.
// It is two in a tree that stands still, and each further one costs a handshake.
double handshakes_per_node_and_round(World& world) {
  constexpr int rounds = 30;
  double count = 0;
  for (int round = 0; round < rounds; ++round) {
    for (NodeId node = 0; node < world.spec.node_count(); ++node) world[node].addressees.clear();
    world.run_for(20s);
    for (NodeId node = 0; node < world.spec.node_count(); ++node)
      count += static_cast<double>(world[node].addressees.size());
  }
  return count / rounds / world.spec.node_count();
}

TEST(Starvation, TheTreeSlowsDownAndHolds) {
  World world({.nodes = 60, .node_timeout = timeouts::default_node_timeout});
  world.latency_max = 10s;
  world.run_for(7min);
  const double handshakes = handshakes_per_node_and_round(world);
  RecordProperty("handshakes", fmt::to_string(handshakes));
  EXPECT_LT(handshakes, 4);
  EXPECT_FALSE(world.anyone_ended());
  world.exit_all_ranks();
  EXPECT_EQ(world.outcome().exit_status, 0);
}

bool replaces_a_dead_relay_promptly(World& world) {
  const NodeId relay = *world[59].member->parent();
  world.power_off(relay);
  return world.run_until([&] { return world[59].member->parent() != relay; },
                         world.timing.silence + 2 * world.timing.heartbeat);
}

TEST(Starvation, TheTreeIsQuickAgainAfterwards) {
  World world({.nodes = 60, .node_timeout = timeouts::default_node_timeout});
  world.latency_max = 10s;
  world.run_for(3min);
  world.latency_max = 2ms;
  world.run_for(13min);
  EXPECT_TRUE(replaces_a_dead_relay_promptly(world));
}

TEST(Starvation, OnePauseSlowsNothing) {
  World world({.nodes = 60, .node_timeout = timeouts::default_node_timeout});
  world.pause(5);
  world.run_for(10s);
  world.resume(5);
  world.run_for(2s);
  EXPECT_TRUE(replaces_a_dead_relay_promptly(world));
}

}  // namespace
}  // namespace ferry::protocol::tree
