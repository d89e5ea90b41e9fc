#include "unit/protocol/channel/desk.h"

namespace ferry::protocol::channel {
namespace {

TEST(ChannelFlush, ThePeerAnswersAndHoldsUntilItIsGreeted) {
  Desk mover(0), peer(1);
  acquaint(mover, peer);
  peer.send(0, "under way");
  mover.channels.on_flush();
  EXPECT_FALSE(mover.take<Flushed>());
  carry_all(mover, peer);
  const Flushed flushed = mover.take<Flushed>().value();
  EXPECT_EQ(std::pair(flushed.channels, flushed.control_messages), std::pair(1U, 2U));
  EXPECT_EQ(mover.inbox, Texts{"under way"});

  peer.send(0, "held");
  peer.wait(30s);
  EXPECT_FALSE(peer.take<Dial>());

  mover.channels.on_resume();
  EXPECT_EQ(mover.take<Resumed>().value().channels_greeted, 1U);
  connect(mover, peer);
  carry_all(mover, peer);
  EXPECT_EQ(mover.inbox, (Texts{"under way", "held"}));
}

TEST(ChannelFlush, MarkersThatCrossAnswerEachOther) {
  Desk a(0), b(1);
  acquaint(a, b);
  a.channels.on_flush();
  b.channels.on_flush();
  carry_all(a, b);
  EXPECT_TRUE(a.take<Flushed>());
  EXPECT_TRUE(b.take<Flushed>());
}

TEST(ChannelFlush, AMarkerWaitsForOneFrameAndNotForTheQueue) {
  Desk mover(0), peer(1);
  acquaint(mover, peer);
  mover.wire_bytes_max = 10;
  mover.send(1, "begun");
  mover.send(1, "queued");
  mover.channels.on_flush();
  carry_all(mover, peer);
  EXPECT_TRUE(mover.take<Flushed>());
  EXPECT_EQ(peer.inbox, Texts{"begun"});
}

TEST(ChannelFlush, ALatePeerIsCutOffAndTheGreetingOutranksItsDials) {
  Desk mover(0), peer(1);
  acquaint(mover, peer);
  peer.send(0, "lost with the link");
  mover.channels.on_flush();
  mover.wait(Limits().flush_within);
  EXPECT_TRUE(mover.take<Flushed>());

  peer.channels.link_broke(0);
  for (int attempt = 0; attempt < 10; ++attempt, peer.wait(1s)) {
    EXPECT_FALSE(put_through(peer, peer.take<Dial>().value(), mover));
  }
  mover.channels.on_resume();
  connect(mover, peer);
  carry_all(mover, peer);
  EXPECT_EQ(mover.inbox, Texts{"lost with the link"});
}

TEST(ChannelFlush, AnIdleLinkCostsNoMessage) {
  Desk mover(0), peer(1);
  acquaint(mover, peer);
  mover.wait(2 * Limits().active_for);
  mover.channels.on_flush();
  EXPECT_EQ(mover.take<Flushed>().value().control_messages, 0U);
  mover.channels.on_resume();
  EXPECT_FALSE(mover.take<Dial>());
}

TEST(ChannelFlush, AFlushedRankSaysNothingUntilItResumes) {
  Desk mover(0);
  mover.channels.on_flush();
  mover.send(1, "later");
  mover.channels.tell_agent(Finalized{});
  mover.wait(1h);
  EXPECT_FALSE(mover.take<Dial>() || mover.take<Finalized>());
  mover.channels.on_resume();
  EXPECT_TRUE(mover.take<Dial>() && mover.take<Finalized>());
}

TEST(ChannelFlush, AGreetingIsStillOwedAfterASecondMove) {
  Desk mover(0), peer(1);
  acquaint(mover, peer);
  for (int move = 0; move < 2; ++move) {
    mover.channels.on_flush();
    carry_all(mover, peer);
    mover.channels.on_resume();
    EXPECT_TRUE(mover.take<Dial>());
  }
}

}  // namespace
}  // namespace ferry::protocol::channel
