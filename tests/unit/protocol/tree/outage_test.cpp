// Silence is waited out, death is not, and a job that has ended stays ended.
#include "unit/protocol/tree/world.h"

namespace ferry::protocol::tree {
namespace {

using testing::HasSubstr;

constexpr Duration by_default = timeouts::default_node_timeout;

void lose_switch(World& world) {
  for (NodeId node = 0; node < world.spec.node_count(); ++node) world.separate({node});
}

void set_timeout(World& world, NodeId node, NodeTimeout setting) {
  world.apply(node, [=](Member& member, Instant now) { member.set_node_timeout(setting, now); });
  world.run_for(100ms);
}

void expect_success(World& world) {
  world.run_for(30s);
  world.exit_all_ranks();
  const JobExit job_exit = world.outcome();
  EXPECT_EQ(job_exit.exit_status, 0) << job_exit.reason;
}

bool ends_within(World& world, Duration limit) {
  return world.run_until([&] { return world.launcher().detach_outcome.has_value(); }, limit);
}

TEST(TreeOutage, AJobOutlastsAQuarterOfAnHourWithoutASwitchAndSaysSo) {
  World world({.nodes = 12, .hosts = {1, 2, 11}, .node_timeout = by_default});
  lose_switch(world);
  world.run_for(15min - 1s);
  EXPECT_FALSE(world.anyone_ended());
  ASSERT_EQ(world.launcher().waits.size(), 8);
  EXPECT_LT(world.launcher().waits.front(), 12s);
  EXPECT_FALSE(world.launcher().wait_is_over);
  world.heal();
  expect_success(world);
  EXPECT_TRUE(world.launcher().wait_is_over);
}

TEST(TreeOutage, TheLossOfARootWithoutRanksIsNoWaitToSpeakOf) {
  World world({.hosts = {1, 2}, .node_timeout = by_default});
  world.power_off(0);
  expect_success(world);
  EXPECT_TRUE(world.launcher().waits.empty());
}

TEST(TreeOutage, AHostWhoseAgentIsGoneStopsTheJobAtOnce) {
  for (const NodeId victim : {0, 2, 39}) {
    World world({.nodes = 40, .node_timeout = by_default});
    world.kill(victim);
    ASSERT_TRUE(ends_within(world, 20s)) << victim;
    EXPECT_THAT(world.outcome().reason,
                HasSubstr(fmt::format("n{} was lost (its agent died)", victim)));
  }
}

TEST(TreeOutage, SoDoesOneThatTheSchedulerHasGivenUp) {
  World world({.node_timeout = by_default});
  world.power_off(2);
  world.run_for(5min);
  world.apply(0, [](Member& member, Instant now) { member.hear_of(2, Finding::down, {}, now); });
  ASSERT_TRUE(ends_within(world, 2s));
  EXPECT_THAT(world.outcome().reason, HasSubstr("n2 was lost (Slurm has set it down)"));
}

TEST(TreeOutage, OtherSilentNodesDelayThatByAMinuteAtMost) {
  for (const NodeId victim : {0, 2}) {
    World world({.node_timeout = by_default});
    world.power_off(3);
    world.kill(victim);
    EXPECT_TRUE(ends_within(world, 80s)) << victim;
  }
}

TEST(TreeOutage, ButASilentDestinationOfTheDeadNodeIsWaitedFor) {
  World world({.hosts = {0, 1}, .ranks_per_host = 1, .node_timeout = by_default});
  world[1].report.moves = {{.rank = 1, .source = 1, .destination = 3, .phase = MovePhase::copy}};
  world.run_for(2s);
  world.pause(3);
  world.kill(1);
  world.move_ranks(1, 3);
  world.run_for(10min);
  world.resume(3);
  expect_success(world);
}

TEST(TreeOutage, ANodeThatDiedAfterItsRanksHadLeftEndsNoPartThatIsCutOff) {
  for (NodeId companion = 0; companion < 13; ++companion) {
    if (companion == 12 || companion == 5) continue;
    World world({.nodes = 14, .hosts = {companion, 12}, .node_timeout = by_default});
    world.drain(12, 5);
    world.kill(12);
    world.run_for(5min);
    world.separate({companion, 12, 13});
    world.run_for(10min);
    world.heal();
    expect_success(world);
  }
}

TEST(TreeOutage, ASpareThatWasCutOffDoesNotStopTheJobForANodeThatDiedEmpty) {
  World world({.hosts = {0, 3}, .node_timeout = by_default});
  world.separate({1});
  world.run_for(2min);
  world.drain(3, 2);
  world.kill(3);
  world.apply(1, [](Member& member, Instant now) { member.hear_of(3, Finding::left, {}, now); });
  world.heal();
  expect_success(world);
}

TEST(TreeOutage, HostsThatAreCutOffDoNotStopTheJobForANodeThatWasDrainedMeanwhile) {
  for (const NodeId exile : {0, 1}) {
    World world({.hosts = {0, 1, 2}, .node_timeout = by_default});
    world.separate({exile});
    world.run_for(20s);
    world.drain(2, 3);
    world.kill(2);
    world.heal();
    world.separate({exile, 2});
    world.run_for(5min);
    EXPECT_FALSE(world.anyone_ended()) << exile;
    world.heal();
    expect_success(world);
  }
}

TEST(TreeOutage, NorIfItsRanksHaveGoneToANodeThatWasDrainedWhenTheCutBegan) {
  for (const NodeId exile : {0, 1}) {
    World world({.nodes = 3, .hosts = {exile, 2}, .node_timeout = by_default});
    const NodeId spare = 1 - exile;
    world.apply(spare, &Member::retire);
    world.run_for(10s);
    world.separate({spare});
    world.run_for(5min);
    world.heal();
    world.separate({exile});
    world.apply(spare, &Member::rejoin);
    world.run_for(20s);
    world.drain(2, spare);
    world.kill(2);
    world.heal();
    world.separate({exile, 2});
    world.run_for(5min);
    EXPECT_FALSE(world.anyone_ended()) << exile;
    world.heal();
    expect_success(world);
  }
}

TEST(TreeOutage, NodesWhoseRanksHadExitedBeforeACutKeepNoFailureOfAJobThatHasSucceeded) {
  World world({.hosts = {0, 1, 2}, .node_timeout = by_default});
  for (const NodeId node : {0, 1}) world.exit_ranks(node);
  world.run_for(3s);
  world.separate({0, 1});
  world.run_for(10s);
  world.exit_ranks(2);
  EXPECT_EQ(world.outcome().exit_status, 0);
  world.heal();
  EXPECT_TRUE(world.run_until([&] { return world.all_gone(); }, 70s));
}

TEST(TreeOutage, ANodesFirstAgentGivesWayToASuccessorThatHasNeverHeardOfIt) {
  const Record first{
      .report = {.node = 1, .incarnation = 9}, .in_touch = true, .is_of_launch = true};
  const Record successor{.report = {.node = 1, .incarnation = 5}, .in_touch = true};
  for (const auto& records : {std::vector{first, successor}, std::vector{successor, first}}) {
    NodeTable table;
    table.take(2, {.records = records}, Instant());
    EXPECT_TRUE(table.replaced().contains(first.identity()));
    EXPECT_FALSE(table.find(first.identity())->record.in_touch);
    EXPECT_TRUE(table.find(successor.identity())->record.in_touch);
  }
}

TEST(TreeOutage, BriefRefusalsAreNoProof) {
  World world({.node_timeout = by_default});
  world.pause(2);
  for (int round = 0; round < 5; ++round) {
    world[2].refuses_calls = true;
    world.run_for(timeouts::refusal_as_proof - 1s);
    world[2].refuses_calls = false;
    world.resume(2);
    world.run_for(5s);
    world.pause(2);
  }
  world.resume(2);
  expect_success(world);
}

TEST(TreeOutage, ALauncherThatAllRefuseLeavesWithoutSpeakingForTheJob) {
  World world({.node_timeout = by_default});
  for (NodeId node = 0; node < 4; ++node) world.kill(node);
  ASSERT_TRUE(ends_within(world, 20s));
  EXPECT_FALSE(world.launcher().detach_outcome->binding);
}

TEST(TreeOutage, ANewTimeoutOutlastsTheRootAndReachesANodeThatReturns) {
  World world({.hosts = {1, 2}});
  set_timeout(world, 3, {1, 10min});
  world.power_off(0);
  world.run_for(20s);
  world.start(0);
  world.run_for(20s);
  EXPECT_EQ(world[0].member->timing().timeout, 10min);
  lose_switch(world);
  world.run_for(9min);
  world.heal();
  expect_success(world);
}

TEST(TreeOutage, AShorterTimeoutEndsTheWait) {
  World world({.node_timeout = by_default});
  world.power_off(2);
  world.run_for(1min);
  set_timeout(world, 0, {2, 30s});
  set_timeout(world, 1, {1, 1h});
  ASSERT_TRUE(ends_within(world, 5s));
  EXPECT_THAT(world.outcome().reason, HasSubstr("silent for over 30 s"));
}

TEST(TreeOutage, AHostThatWakesAfterTheEndGoesWithinSeconds) {
  for (const bool agents_stand : {true, false}) {
    for (const NodeId sleeper : {0, 2}) {
      World world({.nodes = 6, .hosts = {0, 1, 2, 3}, .node_timeout = by_default});
      world.agents_stand = agents_stand;
      world.pause(sleeper);
      EXPECT_EQ(world.outcome().exit_status, exit_stopped_by_ferry);
      world.run_for(1min);
      world.resume(sleeper);
      EXPECT_TRUE(world.run_until([&] { return world.all_gone(); }, agents_stand ? 10s : 20s));
    }
  }
}

TEST(TreeOutage, SparesGoSoonAfterAnOutageThatHasEndedTheJob) {
  for (const bool agents_stand : {true, false}) {
    World world({.nodes = 6, .hosts = {0, 1, 2, 3}, .node_timeout = 60s});
    world.agents_stand = agents_stand;
    lose_switch(world);
    world.run_for(80s);
    world.heal();
    EXPECT_TRUE(world.run_until([&] { return world.all_gone(); }, 20s));
  }
}

TEST(TreeOutage, OutputIsKeptForALauncherThoughADeathHasEndedTheJob) {
  World world({.node_timeout = by_default});
  world.kill(launcher_node);
  world.run_for(1min);
  world.kill(2);
  world.run_for(1h);
  world.start(launcher_node);
  EXPECT_THAT(world.outcome().reason, HasSubstr("n2 was lost (its agent died)"));
}

TEST(TreeOutage, TheOutputOfADeadNodeIsNotWaitedFor) {
  World world({.node_timeout = by_default});
  world[2].owes_output = true;
  world.exit_all_ranks();
  world.run_for(1s);
  world.kill(2);
  ASSERT_TRUE(ends_within(world, 20s));
  EXPECT_THAT(world.outcome().reason, HasSubstr("lost with the last output"));
}

}  // namespace
}  // namespace ferry::protocol::tree
