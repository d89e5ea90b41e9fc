#include "unit/protocol/directory/fixture.h"

namespace ferry::protocol::directory {
namespace {

using testing::IsEmpty;
using testing::SizeIs;
using Dialing = LinkRouterTest;

TEST_F(Dialing, APromptAnswerCostsNoLookup) {
  const Call call = dial(remote_rank, 7);
  EXPECT_EQ(call.callee.location, (Location{remote_node, 0}));
  router.on_connected(call.serial, now);
  EXPECT_THAT(wait(100ms), IsEmpty());
  router.on_welcome(call.serial, 42, now);
  const Connected connected = the<HandOver>().connected;
  EXPECT_EQ(connected.generation, 7U);
  EXPECT_EQ(connected.received, 42U);
  EXPECT_EQ(router.deadline(), never);
}

TEST_F(Dialing, FollowsARedirectWithoutALookup) {
  router.on_refusal(dial().serial, {Refusal::Reason::moved, {9, 1}}, now);
  const Actions actions = router.take_actions();
  EXPECT_EQ(only<Place>(actions).at(0).call.callee.location, (Location{9, 1}));
  EXPECT_THAT(only<Send>(actions), IsEmpty());
}

TEST_F(Dialing, ASilentNodeStartsALookupWithTheHoldersAndThenTheRoot) {
  dial();
  const Actions first = wait(15ms);
  EXPECT_THAT(receivers_of<Lookup>(first), SizeIs(3));
  EXPECT_THAT(only<AskRoot>(first), IsEmpty());
  EXPECT_THAT(only<HangUp>(first), IsEmpty());
  EXPECT_THAT(only<AskRoot>(wait(25ms)), SizeIs(1));
}

TEST_F(Dialing, BeforeTheFirstMoveASlowConnectCostsNoHandshake) {
  router.set_job_unmoved(true);
  dial();
  const Actions early = wait(1500ms);
  EXPECT_THAT(only<Send>(early), IsEmpty());
  EXPECT_THAT(only<AskRoot>(early), SizeIs(1));
  EXPECT_THAT(receivers_of<Lookup>(wait(500ms)), SizeIs(3));
}

TEST_F(Dialing, ACallParkedAtANodeThatDiesSilentlyRecovers) {
  const Call parked = dial();
  router.on_connected(parked.serial, now);
  const Actions lookups = wait(1s);
  EXPECT_THAT(only<AskRoot>(lookups), SizeIs(1));
  EXPECT_THAT(only<Send>(lookups), IsEmpty());
  router.on_root_answer(remote_rank, {.location = {9, 1}}, now);
  const Actions actions = router.take_actions();
  EXPECT_EQ(only<HangUp>(actions).at(0).attempt, parked.serial);
  EXPECT_EQ(only<Place>(actions).at(0).call.callee.location.node, 9U);

  router.on_welcome(parked.serial, 0, now);
  EXPECT_THAT(router.take_actions(), IsEmpty());
}

TEST_F(Dialing, ThePeersOwnCallRetargetsADial) {
  dial();
  router.on_call(1, {{remote_rank, {9, 1}}, {local_rank, {0, 0}}, {}, 1}, now);
  EXPECT_EQ(the<Place>().call.callee.location, (Location{9, 1}));
}

TEST_F(Dialing, AnOlderLocationChangesNothing) {
  router.on_message(3, Found{{remote_rank, {9, 2}}}, now);
  dial();
  router.on_message(4, Found{{remote_rank, {8, 1}}}, now);
  router.on_root_answer(remote_rank, {.location = {remote_node, 0}}, now);
  EXPECT_THAT(router.take_actions(), IsEmpty());
  EXPECT_EQ(router.location_of(remote_rank), (Location{9, 2}));
}

TEST_F(Dialing, NeverGivesUpAndNeverFloods) {
  dial();
  wait(24h);
  const Actions minute = wait(1min);
  EXPECT_THAT(only<ReportFailure>(minute), IsEmpty());
  EXPECT_THAT(only<Place>(minute).size(), testing::AllOf(testing::Ge(20U), testing::Le(30U)));
  EXPECT_THAT(only<AskRoot>(minute), SizeIs(30));
}

TEST_F(Dialing, OneDeclineIsReportedAndRepeatedOnesStartALookup) {
  router.on_closed(dial().serial, now);
  const Actions first = router.take_actions();
  EXPECT_FALSE(only<ReportFailure>(first).at(0).failure.peer_exited);
  EXPECT_THAT(only<Send>(first), IsEmpty());

  router.on_closed(dial(remote_rank, 2).serial, now);
  router.dial(local_rank, {remote_rank, {3, 0}}, now);
  const Actions third = router.take_actions();
  EXPECT_THAT(receivers_of<Lookup>(third), SizeIs(3));
  EXPECT_THAT(only<Place>(third), IsEmpty());
  EXPECT_THAT(only<Place>(wait(5ms)), SizeIs(1));
}

TEST_F(Dialing, APeerThatDeclinesSeveralRanksOnceIsNotLookedUp) {
  for (const Rank caller : {0, 2}) {
    router.on_rank_change(caller, RankReport{}, now);
    router.dial(caller, {remote_rank, {1, 0}}, now);
    router.on_closed(the<Place>().call.serial, now);
  }
  router.dial(local_rank, {remote_rank, {1, 0}}, now);
  EXPECT_THAT(only<Send>(router.take_actions()), IsEmpty());
}

TEST_F(Dialing, AnExitEndsTheDialWhoeverReportsIt) {
  router.on_refusal(dial().serial, {Refusal::Reason::exited, {remote_node, 0}}, now);
  EXPECT_TRUE(the<ReportFailure>().failure.peer_exited);
  dial();
  router.on_root_answer(remote_rank, {.location = {remote_node, 0}, .exited = true}, now);
  EXPECT_TRUE(the<ReportFailure>().failure.peer_exited);
  EXPECT_EQ(router.deadline(), never);
}

TEST_F(Dialing, ANewerDialReplacesTheOlder) {
  const Call older = dial(remote_rank, 1);
  const Call newer = dial(remote_rank, 2);
  router.on_welcome(older.serial, 0, now);
  router.on_welcome(newer.serial, 0, now);
  EXPECT_EQ(the<HandOver>().connected.generation, 2U);
}

TEST_F(Dialing, HoldDropsTheRanksDialsAndThoseThatCrossTheFlush) {
  const Call call = dial();
  router.hold(local_rank, now);
  EXPECT_EQ(the<HangUp>().attempt, call.serial);
  router.dial(local_rank, {remote_rank, {2, 0}}, now);
  router.release(local_rank);
  EXPECT_THAT(wait(1min), IsEmpty());
}

TEST_F(Dialing, AnAllToAllOpensABoundedNumberOfConnectionsAtATime) {
  for (Rank peer = 0; peer < spec.rank_count(); ++peer) router.dial(local_rank, {peer, {}}, now);
  std::set<Rank> reached;
  for (std::vector<Place> open; !(open = only<Place>(router.take_actions())).empty();) {
    EXPECT_LE(open.size(), active_dials_max);
    for (const Place& place : open) {
      reached.insert(place.call.callee.rank);
      router.on_welcome(place.call.serial, 0, now);
    }
  }
  EXPECT_EQ(reached.size(), spec.rank_count());
}

TEST_F(Dialing, ACrowdOfSlowCallsCostsNoLookupUntilOneIsLeftBehind) {
  for (Rank peer = 0; peer < active_dials_max; ++peer) router.dial(local_rank, {peer, {}}, now);
  const std::vector<Place> calls = only<Place>(router.take_actions());
  EXPECT_THAT(wait(400ms), IsEmpty());
  for (const Place& place : calls) router.on_connected(place.call.serial, now);
  EXPECT_THAT(wait(10s), IsEmpty());

  for (const Place& place : std::span(calls).subspan(1))
    router.on_welcome(place.call.serial, 0, now);
  router.tick(now);
  EXPECT_THAT(only<AskRoot>(router.take_actions()), SizeIs(1));
}

TEST_F(Dialing, ManySlowConnectsCallOnFewHoldersAndAllReachTheRoot) {
  for (Rank peer = 100; peer < 200; ++peer) router.dial(local_rank, {peer, {}}, now);
  const Actions first = wait(1s);
  EXPECT_LE(receivers_of<Lookup>(first).size(), 27U);
  std::set<Rank> asked;
  for (const AskRoot& ask : only<AskRoot>(first)) asked.insert(ask.rank);
  EXPECT_THAT(asked, SizeIs(100));
  EXPECT_THAT(receivers_of<Lookup>(wait(1min)).size(),
              testing::AllOf(testing::Ge(170U), testing::Le(183U)));
}

TEST_F(Dialing, AnAgentThatRunsLateLooksUpOnlyAfterSomeTurns) {
  dial();
  for (int turn = 0; turn < 3; ++turn) router.tick(now += 200ms);
  EXPECT_THAT(router.take_actions(), IsEmpty());
  router.tick(now += 200ms);
  EXPECT_THAT(receivers_of<Lookup>(router.take_actions()), SizeIs(3));
}

TEST_F(Dialing, PeersOutOfReachDoNotStarveTheOthers) {
  for (Rank peer = 0; peer <= active_dials_max; ++peer) router.dial(local_rank, {peer, {}}, now);
  EXPECT_TRUE(std::ranges::any_of(only<Place>(wait(3s)), [](const Place& place) {
    return place.call.callee.rank == active_dials_max;
  }));
}

}  // namespace
}  // namespace ferry::protocol::directory
