#include "unit/protocol/move/parties.h"

namespace ferry::protocol::move {
namespace {

using MoveVote = Parties;

// Fifteen packets make a move.
struct MoveVoteLosingOnePacket : Parties, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Each, MoveVoteLosingOnePacket, testing::Range(0, 15));

TEST_P(MoveVoteLosingOnePacket, StillCommits) {
  lose = [count = 0](const Packet&) mutable { return count++ == GetParam(); };
  start();
  pass(2s);
  EXPECT_EQ(lost.size(), 1);
  EXPECT_TRUE(source->done() && source->outcome().arrived());
}

TEST_F(MoveVote, WitnessGivesTheRankBackWhenTheConsentIsLost) {
  cut_from<Consent>(destination_node, destination_node);
  start();
  pass(timing.silence);
  EXPECT_TRUE(resumed_at_source);
}

TEST_F(MoveVote, CompletesThroughTheWitnessWhenTheEndsAreCutApart) {
  cut_from<RequestCommit>(source_node, destination_node);
  start();
  EXPECT_TRUE(ran && !source_copy_killed);
  pass(timing.silence);
  EXPECT_TRUE(source_copy_killed && !source->done());
  epoch_at_root = 4;
  pass(2 * timing.silence);
  EXPECT_TRUE(source->done() && source->outcome().arrived());
}

TEST_F(MoveVote, SourceThatHasGrantedIgnoresTheWitnessesAbort) {
  lose = [this](const Packet& packet) {
    if (packet.is<RequestCommit>()) return packet.send.to == witness_node;
    return packet.send.to == destination_node && (packet.is<Grant>() || !lost.empty());
  };
  start();
  pass(10s);
  EXPECT_FALSE(resumed_at_source || source_copy_killed || ran);
  deliver(*std::ranges::find_if(lost, &Packet::is<Grant>));
  pass(1s);
  EXPECT_TRUE(ran && source_copy_killed);
}

TEST_F(MoveVote, TheEndsDecideWithoutTheirWitness) {
  lose = [](const Packet& packet) {
    return packet.is<RequestCommit>() || packet.is<RequestAbort>();
  };
  heartbeat = true;
  start();
  pass(timing.vote - 50ms);
  EXPECT_FALSE(resumed_at_source);
  pass(50ms);
  EXPECT_TRUE(resumed_at_source && discarded);
}

TEST_F(MoveVote, WithNoWitnessOnlyItsOwnGrantBindsTheSource) {
  cut_from<RequestCommit>(source_node, destination_node);
  start({});
  pass(timing.silence);
  EXPECT_TRUE(resumed_at_source);
}

TEST_F(MoveVote, ASourceThatCannotLearnTheResultKeepsTheRankFrozenAndSaysSo) {
  cut_from<Grant>(destination_node, destination_node);
  start();
  EXPECT_FALSE(source->is_withdrawing());
  epoch_at_root = 3;
  pass(2 * timing.node_timeout);
  EXPECT_TRUE(source->is_withdrawing() && !resumed_at_source && !source_copy_killed);
}

}  // namespace
}  // namespace ferry::protocol::move
