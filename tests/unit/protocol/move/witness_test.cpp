#include "unit/protocol/move/parties.h"

namespace ferry::protocol::move {
namespace {

using MoveWitness = Parties;

// A destination is paused with its request on the way, and the source's invitation comes again
// after the witness has granted the abort and forgotten it.
TEST_F(MoveWitness, DoesNotVoteTwiceAfterForgetting) {
  cut_from<RequestCommit>(destination_node, destination_node);
  start();
  pass(timing.silence);
  ASSERT_TRUE(resumed_at_source && witness.idle());
  lose = [](const Packet& packet) { return packet.touches(source_node); };
  deliver(*std::ranges::find_if(sent, &Packet::is<Invite>));
  pass(10s);
  EXPECT_FALSE(ran);
}

TEST_F(MoveWitness, TellsALateDestinationToAbort) {
  cut_from<RequestCommit>(destination_node, destination_node);
  start();
  lose = [](const Packet& packet) {
    return packet.touches(destination_node) || packet.is<Close>();
  };
  pass(timing.silence);
  lose = [](const Packet& packet) { return packet.touches(source_node); };
  pass(timing.silence);
  EXPECT_TRUE(discarded && !ran);
}

TEST_F(MoveWitness, ForgetsTheVotesWhoseCloseWasLost) {
  for (std::uint64_t serial = 1; serial <= 100; ++serial) {
    witness.receive(source_node, {10, serial}, Invite{serial});
    witness.receive(source_node, {10, serial / 2}, Invite{serial / 2});
  }
  witness.receive(source_node, {10, 101}, Invite{101});
  witness.receive(source_node, {10, 101}, Close{});
  EXPECT_TRUE(witness.idle());
}

TEST_F(MoveWitness, KeepsTheVotesThatAreStillOpen) {
  for (const MoveId open : {MoveId{10, 1}, MoveId{9, 0}}) {
    witness.receive(source_node, open, Invite{});
    witness.receive(source_node, {10, 2}, Invite{1});
    witness.receive(source_node, {10, 2}, Close{});
    EXPECT_FALSE(witness.idle());
    witness.receive(source_node, open, Close{});
  }
}

TEST_F(MoveWitness, IsLetGoAtOnceByAMoveThatStillCopies) {
  copies = false;
  start();
  witness.retire(now);
  settle();
  EXPECT_TRUE(witness.idle());
  EXPECT_FALSE(source->witness());
}

TEST_F(MoveWitness, DoesNotWaitForEverForASilentSource) {
  copies = false;
  start();
  lose = [](const Packet&) { return true; };
  witness.retire(now);
  pass(timing.resignation);
  EXPECT_TRUE(witness.idle());
}

}  // namespace
}  // namespace ferry::protocol::move
