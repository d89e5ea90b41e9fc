#include <csignal>

#include "unit/protocol/tree/world.h"

namespace ferry::protocol::tree {
namespace {

// Nodes 0 to 2 are in the job's step, and 2 is spare. Node 3 is in a second allocation.
class StepSignals : public testing::Test {
 protected:
  StepSignals() {
    world_.spec.agents.launcher = Launcher::slurm;
    for (const NodeId node : {0, 1, 2}) world_[node].step_signals.emplace();
    settle();
  }

  // As agent::StepSignals does.
  void send(int number, std::initializer_list<NodeId> nodes) {
    for (const NodeId node : nodes) {
      SignalCounts& own = *world_[node].step_signals;
      own.merge(world_[node].step_log.settled);
      own.raise(number, own.of(number) + 1);
      world_.apply(node, &Member::report_now);
    }
    settle();
  }

  void settle() { world_.run_for(2 * world_.timing.silence); }
  std::uint32_t count(int number) { return world_[3].step_log.sent.of(number); }

  World world_{{.nodes = 4, .hosts = {0, 1, 3}}};
};

TEST_F(StepSignals, OneCountsOnceHoweverLateItReachesEachNode) {
  send(SIGUSR1, {2});
  EXPECT_EQ(count(SIGUSR1), 1);
  send(SIGUSR1, {2, 1});
  world_.run_for(10min);
  send(SIGUSR1, {0, 1});
  send(SIGUSR1, {0});
  EXPECT_EQ(count(SIGUSR1), 2);
  EXPECT_EQ(count(SIGUSR2), 0);
}

TEST_F(StepSignals, ASigtermIsTheJobsOnlyOnceEveryNodeOfTheStepHasHadIt) {
  send(SIGTERM, {0, 1});
  EXPECT_EQ(count(SIGTERM), 0);
  send(SIGTERM, {2});
  EXPECT_EQ(count(SIGTERM), 1);
}

TEST_F(StepSignals, ASilentNodeDoesNotHoldASigtermBack) {
  world_.pause(2);
  send(SIGTERM, {0, 1});
  EXPECT_EQ(count(SIGTERM), 1);
}

TEST_F(StepSignals, TheEndOfAnAllocationWithoutRanksIsNotTheJobs) {
  for (const NodeId node : {0, 1}) world_.move_ranks(node, 3);
  settle();
  send(SIGTERM, {0, 1, 2});
  EXPECT_EQ(count(SIGTERM), 0);
}

TEST_F(StepSignals, TheLastNodeHidesNoneAfterItHasMissedOne) {
  send(SIGUSR1, {0, 1});
  for (const NodeId node : {0, 1}) world_.move_ranks(node, 3);
  settle();
  for (const NodeId node : {0, 1}) world_.kill(node);
  settle();
  settle();
  send(SIGUSR1, {2});
  EXPECT_EQ(count(SIGUSR1), 2);
}

}  // namespace
}  // namespace ferry::protocol::tree
