// When a job ends, how, and that everyone goes home.
#include "unit/protocol/tree/world.h"

namespace ferry::protocol::tree {
namespace {

using testing::HasSubstr;

void tell_of_death(World& world, NodeId node) {
  world.kill(node);
  world.apply(launcher_node, [node](Member& member, Instant now) { member.agent_died(node, now); });
}

void stop_job(World& world, NodeId node, const JobExit& job_exit) {
  world.apply(node, [job_exit](Member& member, Instant now) { member.stop_job(job_exit, now); });
}

void expect_all_to_go(World& world) {
  EXPECT_TRUE(world.run_until([&] { return world.all_gone(); }, 2 * world.timing.rejoin_timeout));
}

void expect_loss(World& world, const std::string& words) {
  const JobExit job_exit = world.outcome();
  EXPECT_EQ(job_exit.exit_status, exit_stopped_by_ferry);
  EXPECT_THAT(job_exit.reason, HasSubstr(words));
  expect_all_to_go(world);
}

void expect_to_go_on_and_succeed(World& world) {
  world.run_for(2 * world.timing.loss);
  world.exit_all_ranks();
  const JobExit job_exit = world.outcome();
  EXPECT_EQ(job_exit.exit_status, 0) << job_exit.reason;
  expect_all_to_go(world);
}

TEST(TreeJobExit, SuccessComesAtOnceWhenTheLastRankHasExited) {
  World world({.nodes = 300});
  for (NodeId node = 0; node < 299; ++node) world.exit_ranks(node);
  world.run_for(1s);
  EXPECT_FALSE(world.anyone_ended());
  world.exit_ranks(299);
  world.run_for(100ms);
  EXPECT_TRUE(world.all_gone());
  EXPECT_EQ(world.outcome().exit_status, 0);
}

TEST(TreeJobExit, TheFirstFailureStands) {
  World world({.nodes = 40});
  stop_job(world, 39, {3, "first"});
  world.run_for(6ms);
  stop_job(world, 20, {4, "second"});
  EXPECT_EQ(world.outcome().reason, "first");
}

TEST(TreeJobExit, ARankThatSkipsMpiInitFailsThoseThatWaitInIt) {
  World world({});
  world[2].report.ranks[1] = {.rank = 5, .stage = RankStage::started, .exited = true};
  EXPECT_THAT(world.outcome().reason, HasSubstr("rank 5 on n2 exited without calling MPI_Init"));
}

TEST(TreeJobExit, NamesASilentHostNoSoonerThanTheTimeout) {
  for (const NodeId victim : {0, 1, 39}) {
    World world({.nodes = 40});
    world.power_off(victim);
    world.run_for(world.timing.timeout);
    EXPECT_FALSE(world.anyone_ended());
    expect_loss(world, fmt::format("node n{} was lost (silent for over 8 s) with ranks {}-{}",
                                   victim, 2 * victim, 2 * victim + 1));
  }
}

TEST(TreeJobExit, ARootIsCloseToItOnlyWhileAHostHasLongBeenSilent) {
  World world({});
  world.pause(2);
  world.run_for(world.timing.loss / 2);
  EXPECT_FALSE(world[0].member->is_close_to_job_exit());
  world.run_for(world.timing.silence + 2 * world.timing.heartbeat);
  EXPECT_TRUE(world[0].member->is_close_to_job_exit());
  EXPECT_FALSE(world[1].member->is_close_to_job_exit());
  world.resume(2);
  EXPECT_TRUE(world.run_until([&] { return !world[0].member->is_close_to_job_exit(); }, 2s));
  EXPECT_FALSE(world.anyone_ended());
}

TEST(TreeJobExit, ANewRootNamesTheRanksThatHadMovedToTheOldOne) {
  World world({});
  world.move_ranks(3, 0);
  world.run_for(1s + world.timing.heartbeat);
  world.kill(launcher_node);
  world.power_off(0);
  world.run_until([&] { return world[2].job_exit.has_value(); }, world.timing.rejoin_timeout);
  EXPECT_THAT(world[2].job_exit->reason, HasSubstr("with ranks 0-1,6-7"));
}

TEST(TreeJobExit, NamesADestinationThatDiedBeforeItCouldReportItsNewRanks) {
  for (const NodeId destination : {0, 3}) {
    World world({.hosts = {1, 2}});
    world.move_ranks(2, destination);
    world.power_off(destination);
    expect_loss(world, fmt::format("node n{} was lost (silent for over 8 s) with ranks 2-3, in "
                                   "phase resume",
                                   destination));
  }
}

TEST(TreeJobExit, TheDestinationTellsThePhaseOfADeadSource) {
  World world({});
  world[3].report.moves = {{.rank = 2, .source = 1, .destination = 3, .phase = MovePhase::copy}};
  world.power_off(1);
  world.run_for(2s);
  world[3].report.moves.clear();
  expect_loss(world, "ranks 2-3, in phase copy of moving rank 2 to n3");
}

TEST(TreeJobExit, CertainDeathSparesTheWait) {
  for (const NodeId victim : {0, 2}) {
    World world({.nodes = 40, .node_timeout = 60s});
    const Instant start = world.now();
    tell_of_death(world, victim);
    expect_loss(world, "its agent died");
    EXPECT_LT(world.now() - start, 5s);
  }
}

TEST(TreeJobExit, ANewLifeOfAHostIsCertainDeath) {
  for (const NodeId victim : {0, 2}) {
    World world({.node_timeout = 60s});
    const Instant start = world.now();
    world.start(victim);
    expect_loss(world, fmt::format("node n{} was lost (its agent died)", victim));
    EXPECT_LT(world.now() - start, 10s);
  }
}

TEST(TreeJobExit, ADeadSourceCannotStopAJobWhoseDestinationIsOnlySlow) {
  World world({.hosts = {0, 1}});
  world.pause(3);
  world.move_ranks(1, 3);
  tell_of_death(world, 1);
  world.run_for(world.timing.timeout - 100ms);
  world.resume(3);
  expect_to_go_on_and_succeed(world);
}

TEST(TreeJobExit, ADeadSourceCannotStopAJobWhileTheVoteIsOpen) {
  World world({.hosts = {0, 1}, .ranks_per_host = 1});
  world[3].report.moves = {{.rank = 1, .source = 1, .destination = 3, .phase = MovePhase::commit}};
  tell_of_death(world, 1);
  world.run_for(world.timing.timeout / 2);
  world.move_ranks(1, 3);
  world[3].report.moves.clear();
  expect_to_go_on_and_succeed(world);
}

TEST(TreeJobExit, AHostThatIsAwayForLessThanTheTimeoutCostsOnlyTime) {
  for (const NodeId victim : {0, 1, 20}) {
    World world({.nodes = 21});
    world.pause(victim);
    world.run_for(world.timing.timeout - 10ms);
    world.resume(victim);
    world.run_for(world.timing.silence);
    world.separate({victim});
    world.run_for(world.timing.timeout - 10ms);
    world.heal();
    expect_to_go_on_and_succeed(world);
  }
}

TEST(TreeJobExit, ARootDoesNotCountItsOwnPauseAgainstOthers) {
  World world({.hosts = {1, 2}});
  world.pause(0);
  world.run_for(10 * world.timing.rejoin_timeout);
  world.resume(0);
  expect_to_go_on_and_succeed(world);
  EXPECT_EQ(world[0].job_exit->exit_status, 0);
}

TEST(TreeJobExit, NodesWithoutRanksNeverStopTheJobWhenTheyReturn) {
  for (Duration away = 5s; away < 35s; away += 700ms) {
    World world({.nodes = 5, .hosts = {2, 3}});
    world.separate({0, 1});
    world.run_for(away);
    world.heal();
    expect_to_go_on_and_succeed(world);
  }
}

TEST(TreeJobExit, TheLauncherLeavesARootThatOnlyItCanReach) {
  World world({.hosts = {1, 2}});
  for (NodeId node = 1; node < 4; ++node) {
    world.cut(0, node);
    world.cut(node, 0);
  }
  expect_to_go_on_and_succeed(world);
}

TEST(TreeJobExit, TheLauncherSaysSoWhenEveryHostIsGone) {
  for (const NodeId nodes : {2, 4}) {
    World world({.nodes = nodes, .hosts = {0, 1}});
    world.power_off(0);
    world.power_off(1);
    expect_loss(world, "node n1 was lost");
    EXPECT_FALSE(world.launcher().detach_outcome->binding);
  }
}

TEST(TreeJobExit, AHostThatIsCutOffStopsItsOwnRanksAndGoes) {
  for (const NodeId victim : {0, 2}) {
    World world({});
    world.separate({victim});
    expect_loss(world, fmt::format("node n{} was lost", victim));
    EXPECT_EQ(world[victim].job_exit->exit_status, exit_stopped_by_ferry);
  }
}

NodeReport in_doubt(NodeReport report, NodeId destination) {
  report.moves = {{report.ranks.front().rank, report.node, destination, MovePhase::commit, true}};
  return report;
}

TEST(TreeJobExit, ASourceThatWasCutOffInTheVoteBringsNoVerdictHome) {
  for (const std::set<NodeId>& exiles : {std::set<NodeId>{0}, {2}, {0, 4}, {2, 4}}) {
    for (int timeouts = 1; timeouts <= 5; ++timeouts) {
      const NodeId source = *exiles.begin();
      World world({.hosts = {source, 1}, .ranks_per_host = 1});
      world.kill(launcher_node);
      world.run_for(world.timing.loss);
      world[source].report.node = source;
      const NodeReport report = in_doubt(world[source].report, 3);
      world.separate(exiles);
      world.move_ranks(source, 3);
      world[source].report = report;
      world.run_for(timeouts * world.timing.timeout);
      world.heal();
      world.run_for(2 * world.timing.loss);
      EXPECT_FALSE(world[1].job_exit) << "node " << source << ", " << timeouts << " timeouts";
    }
  }
}

TEST(TreeJobExit, ADoubtInPlainSightStopsTheJobAfterAWholeTimeoutOfItsOwn) {
  World world({.hosts = {1, 2}, .ranks_per_host = 1});
  world.separate({2});
  world.run_for(world.timing.timeout - world.timing.silence);
  world[2].report.node = 2;
  world[2].report = in_doubt(world[2].report, 3);
  world.heal();
  world.run_for(world.timing.timeout);
  EXPECT_FALSE(world[1].job_exit);
  expect_loss(world, "node n3 was lost in the commit phase of moving rank 1 from n2");
}

TEST(TreeJobExit, ADoubtAboutADeadDestinationEndsSoonAfterTheWitnessIsBack) {
  World world({.hosts = {0, 2}, .ranks_per_host = 1, .node_timeout = 15min});
  world[2].report.node = 2;
  world[2].report = in_doubt(world[2].report, 3);
  world.pause(1);
  world.kill(3);
  world.run_for(5min);
  world.resume(1);
  world.run_for(20s);
  EXPECT_FALSE(world[0].job_exit);
  world.run_for(1min);
  EXPECT_TRUE(world[0].job_exit);
  expect_loss(world, "node n3 was lost in the commit phase of moving rank 1 from n2");
}

TEST(TreeJobExit, AHostThatSleptThroughTheVerdictGoesToo) {
  World world({});
  world.pause(2);
  EXPECT_EQ(world.outcome().exit_status, exit_stopped_by_ferry);
  world.run_for(1min);
  world.resume(2);
  expect_all_to_go(world);
}

TEST(TreeJobExit, AnExitIsRememberedWhenItsNodeAndThenTheRootDie) {
  World world({});
  world.exit_ranks(0);
  world.exit_ranks(3);
  world.run_for(20ms);
  world.kill(launcher_node);
  world.power_off(3);
  world.power_off(0);
  world.run_for(1s);
  world.start(launcher_node);
  expect_to_go_on_and_succeed(world);
}

TEST(TreeJobExit, OutputThatDiedWithItsNodeIsNoSuccess) {
  World world({});
  world[2].owes_output = true;
  world.exit_all_ranks();
  world.run_for(world.timing.rejoin_timeout);
  EXPECT_FALSE(world.launcher().detach_outcome);
  world.power_off(2);
  expect_loss(world, "node n2 was lost with the last output of ranks 4-5");
}

TEST(TreeJobExit, AFailedJobWaitsBrieflyForASilentHostAndThenNamesItsOutput) {
  for (const bool returns : {true, false}) {
    World world({.node_timeout = 15min});
    world.pause(2);
    stop_job(world, 1, {3, "rank 2 failed"});
    world.run_for(world.timing.brief_timeout - 5s);
    EXPECT_FALSE(world.launcher().detach_outcome);
    EXPECT_EQ(world.launcher().awaited_output, "ranks 4-5 on n2");
    if (returns) world.resume(2);
    world.run_for(20s);
    ASSERT_TRUE(world.launcher().detach_outcome);
    EXPECT_EQ(world.launcher().detach_outcome->job_exit.exit_status, 3);
    EXPECT_EQ(world.launcher().detach_outcome->missing_output, returns ? "" : "ranks 4-5 on n2");
  }
}

TEST(TreeJobExit, AnOrderedStopNamesASilentHostsOutputWithoutWaiting) {
  for (const NodeId asked : {NodeId{0}, NodeId{3}, launcher_node}) {
    World world({.node_timeout = 15min});
    world.pause(2);
    stop_job(world, 1, {3, "rank 2 failed"});
    world.run_for(1s);
    world.apply(asked, [](Member& member, Instant now) { member.order_stop({143, "stop"}, now); });
    world.run_for(15s);
    ASSERT_TRUE(world.launcher().detach_outcome);
    EXPECT_EQ(world.launcher().detach_outcome->missing_output, "ranks 4-5 on n2");
  }
}

TEST(TreeJobExit, TheStatusOutlastsALauncherThatDiesWithAHost) {
  for (const NodeId nodes : {2, 4}) {
    World world({.nodes = nodes});
    world.power_off(launcher_node);
    world.power_off(0);
    world.run_for(5min);
    world.start(launcher_node);
    world.run_for(1min);
    ASSERT_TRUE(world.launcher().detach_outcome);
    EXPECT_TRUE(world.launcher().detach_outcome->binding);
    EXPECT_EQ(world.launcher().detach_outcome->missing_output, "ranks 0-1 on n0");
  }
}

TEST(TreeJobExit, ALauncherThatIsBrieflyCutOffAtTheEndGetsTheStatus) {
  for (Duration delay = 0ms; delay < 40ms; delay += 500us) {
    World world({.hosts = {0}});
    world[0].owes_output = true;
    world.exit_all_ranks();
    world.run_for(std::min<Duration>(delay, 20ms));
    world[0].owes_output = false;
    world.apply(0, &Member::finish);
    world.run_for(std::max<Duration>(delay - 20ms, 0ms));
    for (NodeId node = 0; node < 4; ++node) world.cut(node, launcher_node);
    world.run_for(2 * world.timing.silence);
    world.heal();
    const JobExit job_exit = world.outcome();
    ASSERT_EQ(job_exit.exit_status, 0) << job_exit.reason;
    expect_all_to_go(world);
  }
}

TEST(TreeJobExit, AnEndedJobWaitsForALauncherForAsLongAsItsSpecSays) {
  for (const bool attaches : {true, false}) {
    World world({.hosts = {1, 2}});
    world.spec.unattended_timeout = 5min;
    world.kill(launcher_node);
    world.kill(0);
    world.run_for(1s);
    world.exit_all_ranks();
    world.run_for(299s);
    EXPECT_TRUE(world[1].member && world[2].member);
    if (attaches) {
      world.start(launcher_node);
      EXPECT_EQ(world.outcome().exit_status, 0);
    }
    expect_all_to_go(world);
  }
}

TEST(TreeJobExit, ALauncherThatStopsAnUnreachableJobDoesNotHang) {
  World world({.node_timeout = 60s});
  world.separate({launcher_node});
  const Instant start = world.now();
  stop_job(world, launcher_node, {130, "interrupted"});
  EXPECT_EQ(world.outcome().exit_status, 130);
  EXPECT_LT(world.now() - start, 10s);
}

}  // namespace
}  // namespace ferry::protocol::tree
