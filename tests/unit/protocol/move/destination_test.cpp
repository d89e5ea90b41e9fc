#include "unit/protocol/move/parties.h"

namespace ferry::protocol::move {
namespace {

using MoveDestination = Parties;

TEST_F(MoveDestination, CompletesWhenTheSourceDiesAfterItsConsent) {
  cut_from<RequestCommit>(source_node, source_node);
  start();
  EXPECT_TRUE(ran);
}

TEST_F(MoveDestination, NeverRunsWithoutConsent) {
  lose = [](const Packet& packet) { return packet.is<Consent>(); };
  start();
  destination->receive(source_node, Grant{move_id}, now);
  settle();
  EXPECT_FALSE(ran);
}

TEST_F(MoveDestination, NeverRunsAfterAborting) {
  lose = [](const Packet& packet) { return packet.is<Grant>() || packet.is<Close>(); };
  start();
  destination->abort_move({"drained"}, now);
  for (const Packet& packet : lost) deliver(packet);
  settle();
  EXPECT_TRUE(resumed_at_source && !ran);
}

TEST_F(MoveDestination, SaysThatItHasCommittedBeforeItWaitsForLocks) {
  releases = false;
  start();
  EXPECT_TRUE(source_copy_killed && !source->done());
  pass(timing.node_timeout);
  EXPECT_TRUE(stopped);
}

TEST_F(MoveDestination, WaitsForLocksWhileItsSourceLivesOrHasReleasedThem) {
  releases = false;
  heartbeat = true;
  start();
  pass(3 * timing.node_timeout);
  heartbeat = false;
  destination->on_source_unlocked();
  pass(3 * timing.node_timeout);
  EXPECT_FALSE(stopped);
}

TEST_F(MoveDestination, ConcedesIfItsProcessIsKilledBeforeItHasRun) {
  needs_source_locks = false;
  is_killed = true;
  start();
  EXPECT_TRUE(resumed_at_source && discarded && !source_copy_killed && !stopped);
}

TEST_F(MoveDestination, StopsTheJobIfItsProcessIsKilledAfterItHasSaidThatItHasCommitted) {
  is_killed = true;
  start();
  EXPECT_TRUE(stopped && !resumed_at_source);
}

TEST_F(MoveDestination, DoesNotLeaveTheSourceInDoubtWhileARunIsSlow) {
  needs_source_locks = releases = false;
  start();
  EXPECT_FALSE(source_copy_killed);
  pass(timing.retry);
  EXPECT_TRUE(source_copy_killed);
}

TEST_F(MoveDestination, CannotAbortAMoveThatItRanAndForgot) {
  lose = [](const Packet& packet) {
    return packet.is<Committed>() || packet.is<Running>() || packet.is<OutcomeReport>();
  };
  start();
  pass(3 * timing.node_timeout);
  ASSERT_TRUE(ran && !destination);
  deliver(*std::ranges::find_if(sent, &Packet::is<Prepare>));
  pass(10s);
  EXPECT_TRUE(discarded);
  EXPECT_FALSE(resumed_at_source);
}

TEST_F(MoveDestination, GivesUpOnASilentSourceAndThenForgets) {
  copies = false;
  start();
  lose = [](const Packet&) { return true; };
  pass(timing.node_timeout);
  EXPECT_TRUE(discarded);
  pass(3 * timing.node_timeout);
  EXPECT_FALSE(destination);
}

}  // namespace
}  // namespace ferry::protocol::move
