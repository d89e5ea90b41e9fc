#include "unit/protocol/move/parties.h"

namespace ferry::protocol::move {
namespace {

using MoveSource = Parties;

TEST_F(MoveSource, CommitsAndCountsEveryMessage) {
  start();
  ASSERT_TRUE(source->done());
  EXPECT_TRUE(ran && source_copy_killed && source->outcome().arrived());
  EXPECT_EQ(source->outcome().control_messages, sent.size() + 4);
  EXPECT_FALSE(destination);
  EXPECT_TRUE(witness.idle());
}

TEST_F(MoveSource, SendsNothingMoreForALongCopy) {
  heartbeat = true;
  copies = false;
  start();
  const std::size_t before = sent.size();
  pass(10min);
  EXPECT_EQ(sent.size(), before);
  EXPECT_EQ(source->phase(), MovePhase::copy);
}

TEST_F(MoveSource, AbortsAloneWhenTheHeartbeatStops) {
  copies = false;
  start();
  lose = [](const Packet&) { return true; };
  pass(timing.silence - 50ms);
  EXPECT_FALSE(resumed_at_source);
  pass(50ms);
  EXPECT_TRUE(resumed_at_source);
  EXPECT_EQ(source->outcome().ending, Ending::aborted);
  EXPECT_EQ(source->outcome().last_phase, MovePhase::copy);
  EXPECT_EQ(source->outcome().retry_policy, RetryPolicy::try_elsewhere);
}

TEST_F(MoveSource, WaitsForAStarvedDestinationWhoseKernelAnswers) {
  kernel_answers = true;
  lose = [](const Packet&) { return true; };
  start();
  pass(2 * timing.silence);
  heal();
  pass(timing.silence);
  EXPECT_TRUE(ran);
}

TEST_F(MoveSource, GivesUpOnAStarvedDestinationInTheEnd) {
  kernel_answers = true;
  lose = [](const Packet&) { return true; };
  start();
  pass(timing.starvation);
  EXPECT_EQ(source->outcome().reason, "the destination was silent for 8 s");
  EXPECT_EQ(source->outcome().retry_policy, RetryPolicy::try_elsewhere);
}

TEST_F(MoveSource, DoesNotWaitLongAgainSoonAfterDoingSoInVain) {
  kernel_answers = true;
  lose = [](const Packet&) { return true; };
  start();
  pass(timing.starvation);
  start();
  pass(timing.silence);
  EXPECT_TRUE(source->done());
  pass(timing.probe_cooldown);
  start();
  pass(timing.silence);
  EXPECT_FALSE(source->done());
}

TEST_F(MoveSource, GivesUpSoonOnAMachineThatIsGone) {
  lose = [](const Packet&) { return true; };
  start();
  pass(timing.silence);
  EXPECT_TRUE(resumed_at_source);
}

TEST_F(MoveSource, KeepsNoFrozenRankWaitingForAStarvedDestination) {
  kernel_answers = true;
  proceeds = copies = false;
  start();
  pass(timing.connect_probe);
  proceeds = true;
  pass(timing.silence - timing.connect_probe);
  EXPECT_TRUE(resumed_at_source);
  EXPECT_EQ(source->outcome().last_phase, MovePhase::copy);
}

TEST_F(MoveSource, WaitsOutAnOutageOfItsOwnLinkAndTheBackoffAfterIt) {
  copies = false;
  start();
  is_cut_off = true;
  pass(10s);
  is_cut_off = false;
  kernel_answers = true;
  pass(10s);
  heartbeat = true;
  pass(10min);
  EXPECT_FALSE(resumed_at_source);
}

TEST_F(MoveSource, BlamesItsOwnLinkIfThatStaysDown) {
  copies = false;
  start();
  is_cut_off = true;
  pass(timing.outage);
  EXPECT_EQ(source->outcome().reason, "this node's own link was down: no node answered for 30 s");
  EXPECT_EQ(source->outcome().retry_policy, RetryPolicy::try_later);
}

TEST_F(MoveSource, GivesUpSoonOnADestinationThatHasDiedDuringAnOutage) {
  copies = false;
  start();
  is_cut_off = true;
  pass(10s);
  is_cut_off = false;
  pass(timing.silence);
  EXPECT_TRUE(resumed_at_source);
  EXPECT_EQ(source->outcome().retry_policy, RetryPolicy::try_elsewhere);
}

TEST_F(MoveSource, PassesOnARefusal) {
  refusal = {"no room"};
  start();
  EXPECT_EQ(source->outcome().ending, Ending::refused);
  EXPECT_EQ(source->outcome().reason, "no room");
  EXPECT_EQ(source->phase(), MovePhase::prepare);
}

TEST_F(MoveSource, WaitsForItsDrainButNotForEver) {
  heartbeat = true;
  proceeds = false;
  start();
  pass(timing.gather - 50ms);
  EXPECT_TRUE(source->prepared());
  pass(50ms);
  EXPECT_TRUE(ran);
}

TEST_F(MoveSource, WaitsLongerWhenToldTo) {
  heartbeat = true;
  proceeds = false;
  start();
  pass(timing.gather - 50ms);
  source->keep_waiting(now);
  pass(timing.gather - 50ms);
  EXPECT_TRUE(source->prepared());
}

TEST_F(MoveSource, GivesUpOnARankThatDoesNotFlush) {
  heartbeat = true;
  flushes = false;
  start();
  pass(timing.flush);
  EXPECT_TRUE(resumed_at_source && discarded);
  EXPECT_EQ(source->outcome().retry_policy, RetryPolicy::none);
}

TEST_F(MoveSource, DryRunNeverTouchesTheRank) {
  start({witness_node}, true);
  EXPECT_EQ(source->outcome().ending, Ending::planned);
  EXPECT_EQ(source->phase(), MovePhase::prepare);
  EXPECT_TRUE(discarded);
}

TEST_F(MoveSource, InvitesTheNextWitnessAndAtLastGoesWithout) {
  lose = [](const Packet& packet) { return packet.send.to > witness_node; };
  start({8, 9});
  pass(2 * timing.invitation);
  EXPECT_TRUE(ran);
  EXPECT_FALSE(source->witness());
}

TEST_F(MoveSource, ClosesOnlyTheStrayMovesOfItsOwnIncarnation) {
  const ToSource ready = FromDestination{{}, Ready{}};
  EXPECT_TRUE(answer_stray(move_id.incarnation, destination_node, move_id, ready));
  EXPECT_FALSE(answer_stray(move_id.incarnation + 1, destination_node, move_id, ready));
}

}  // namespace
}  // namespace ferry::protocol::move
