#include "unit/protocol/directory/fixture.h"

namespace ferry::protocol::directory {
namespace {

struct DeadPath : LinkRouterTest {
  // Seconds in which the root answers once each, and every trial ends within its second.
  Actions pass(int seconds, bool is_reached) {
    Actions all;
    for (; seconds > 0; --seconds) {
      router.on_connected(attempt, now += 1s);
      router.on_root_answer(remote_rank, view, now);
      for (Action& action : router.take_actions()) {
        if (std::holds_alternative<TryPath>(action))
          router.on_path_tried(remote_node, is_reached, now);
        all.push_back(std::move(action));
      }
    }
    return all;
  }

  bool stops_within(int seconds, bool is_reached = false) {
    return !only<JobExit>(pass(seconds, is_reached)).empty();
  }

  Attempt attempt = dial().serial;
  tree::RankView view{.location = {remote_node, 0}, .accounted = true};
};

TEST_F(DeadPath, AWaitWhoseTrialsAllFailIsNamedAndStopsTheJobAfterTheNodeTimeout) {
  const Actions actions = pass(65, false);
  EXPECT_EQ(only<history::Note>(actions).size(), 1U);
  EXPECT_TRUE(only<JobExit>(actions).empty());
  EXPECT_TRUE(stops_within(10));
}

TEST_F(DeadPath, APeerThatIsOnlySilentCostsAFewTrials) {
  const Actions actions = pass(1000, true);
  EXPECT_EQ(only<TryPath>(actions).size(), actions.size());
  EXPECT_LE(actions.size(), 200U);
}

TEST_F(DeadPath, AnAgentThatAnswersNowAndThenIsNeverGivenUp) {
  for (int round = 0; round < 10; ++round) {
    EXPECT_FALSE(stops_within(58));
    EXPECT_FALSE(stops_within(2, true));
  }
}

TEST_F(DeadPath, NoTimeCountsInAMoveOrWhileTheNodeIsOutOfTouch) {
  view.amid_moves = true;
  EXPECT_FALSE(stops_within(200));
  view = {.location = view.location};
  EXPECT_FALSE(stops_within(200));
}

TEST_F(DeadPath, ASuspendedAgentCountsAnew) {
  EXPECT_FALSE(stops_within(60));
  now += 1h;
  EXPECT_FALSE(stops_within(60));
}

// The rank's own dials outbid the peer's calls, which come over a path that works.
TEST_F(DeadPath, CallsThatAreClosedAgainAndAgainStartATrialAlthoughThePeerCallsBack) {
  Call back{{remote_rank, view.location}, {local_rank, {}}};
  std::size_t trials = 0;
  for (int round = 0; round < 20; ++round, now += 500ms) {
    ++back.serial;
    router.on_call(back.serial, back, now);
    router.on_closed(dial().serial, now);
    if (!only<AskRoot>(router.take_actions()).empty())
      router.on_root_answer(remote_rank, view, now);
    trials += only<TryPath>(router.take_actions()).size();
  }
  EXPECT_EQ(trials, 1U);
}

TEST_F(DeadPath, SilentLinksLeaveAPathThatHasAFallbackAndDoNotBlameItsMtu) {
  for (int link = 0; link < 4; ++link, now += 5s) router.on_welcome(dial().serial, 7, now, true);
  const Actions actions = router.take_actions();
  EXPECT_EQ(only<LeavePath>(actions).size(), 1U);
  EXPECT_TRUE(only<UseSmallPackets>(actions).empty());
}

}  // namespace
}  // namespace ferry::protocol::directory
