#include "unit/protocol/directory/fixture.h"

namespace ferry::protocol::directory {
namespace {

using enum Refusal::Reason;
using testing::IsEmpty;
using testing::SizeIs;

class Receiving : public LinkRouterTest {
 protected:
  Call call_to(Rank callee, Epoch epoch = 0, Rank caller = remote_rank) {
    return {{caller, {caller / 4, 0}}, {callee, {0, epoch}}, {}, ++serial};
  }
  void receive(const Call& call) { router.on_call(++ticket, call, now); }

  std::uint64_t serial = 0;
  Ticket ticket = 0;
};

TEST_F(Receiving, AdmitsACallOnce) {
  const Call call = call_to(local_rank);
  receive(call);
  EXPECT_EQ(the<Admit>().ticket, ticket);
  receive(call);
  EXPECT_EQ(the<Refuse>().refusal.reason, try_again);
}

TEST_F(Receiving, RefusesACallThatANewerOneHasOvertaken) {
  const Call older = call_to(local_rank);
  receive(call_to(local_rank));
  receive(older);
  EXPECT_EQ(the<Refuse>().ticket, ticket);
}

TEST_F(Receiving, RefusesACallFromANodeThatTheCallerHasLeft) {
  router.on_message(9, Publish{{remote_rank, {9, 1}}}, now);
  receive(call_to(local_rank));
  EXPECT_EQ(the<Refuse>().refusal.reason, try_again);
}

TEST_F(Receiving, RefusesACallForARankThatIsElsewhereOrUnknown) {
  for (const Call& call : {call_to(40), call_to(local_rank, 3), call_to(1'000'000)}) {
    receive(call);
    EXPECT_EQ(the<Refuse>().refusal.reason, not_here);
  }
}

TEST_F(Receiving, AdmitsACallOnlyToTheCallersMpiProgram) {
  Call early = call_to(local_rank);
  early.program = 1;
  receive(early);
  router.on_rank_change(local_rank, RankReport{.stage = RankStage::mpi_ended}, now);
  EXPECT_THAT(router.take_actions(), IsEmpty());
  router.on_rank_change(local_rank, RankReport{.stage = RankStage::initialized, .program = {1}},
                        now);
  EXPECT_EQ(the<Admit>().ticket, ticket);
  receive(call_to(local_rank));
  EXPECT_EQ(the<Refuse>().refusal.reason, exited);
}

TEST_F(Receiving, ParksUntilTheRankHasInitializedOrExited) {
  for (const Rank rank : {2, 3}) {
    router.on_rank_change(rank, RankReport{}, now);
    receive(call_to(rank));
  }
  EXPECT_THAT(router.take_actions(), IsEmpty());
  router.on_rank_change(2, RankReport{.stage = RankStage::initialized}, now);
  EXPECT_EQ(the<Admit>().call.callee.rank, 2U);
  router.on_rank_change(3, RankReport{.exited = true}, now);
  EXPECT_EQ(the<Refuse>().refusal.reason, exited);
}

TEST_F(Receiving, AnAbortedMoveAdmitsTheParkedCalls) {
  router.hold(local_rank, now);
  receive(call_to(local_rank));
  EXPECT_THAT(router.take_actions(), IsEmpty());
  router.release(local_rank);
  EXPECT_EQ(the<Admit>().ticket, ticket);
}

TEST_F(Receiving, ADepartureRedirectsParkedAndLaterCalls) {
  router.hold(local_rank, now);
  receive(call_to(local_rank));
  router.departed({local_rank, {9, 1}}, now);
  EXPECT_EQ(the<Refuse>().refusal.location, (Location{9, 1}));
  receive(call_to(local_rank));
  EXPECT_EQ(the<Refuse>().refusal.reason, moved);
}

TEST_F(Receiving, ARankThatCameBackTakesNoCallMeantForItsEarlierStay) {
  const Call recorded = call_to(local_rank);
  router.departed({local_rank, {9, 1}}, now);
  router.hold(local_rank, now);
  receive(call_to(local_rank, 2, 30));
  router.arrived(local_rank, 2, {}, now);
  EXPECT_EQ(the<Admit>().call.caller.rank, 30U);
  receive(recorded);
  EXPECT_EQ(the<Refuse>().refusal.location, (Location{0, 2}));
}

TEST_F(Receiving, ParksABoundedNumberAndOneForEachCaller) {
  router.hold(local_rank, now);
  receive(call_to(local_rank, 0, 0));
  for (Rank caller = 0; caller <= parked_calls_max; ++caller)
    receive(call_to(local_rank, 0, caller));
  const std::vector<Refuse> refused = only<Refuse>(router.take_actions());
  ASSERT_THAT(refused, SizeIs(2));
  EXPECT_EQ(refused[0].ticket, 1U);
  EXPECT_EQ(refused[1].refusal.reason, try_again);
  router.release(local_rank);
  EXPECT_THAT(only<Admit>(router.take_actions()), SizeIs(parked_calls_max));
}

}  // namespace
}  // namespace ferry::protocol::directory
