#include "unit/protocol/channel/desk.h"

namespace ferry::protocol::channel {
namespace {

TEST(ChannelDialing, OfTwoDialsThatCrossBothEndsTakeTheSame) {
  for (const bool lower_first : {false, true}) {
    Desk a(0), b(1);
    a.send(1, "from a");
    b.send(0, "from b");
    const Dial from_b = b.take<Dial>().value();
    if (lower_first) connect(a, b);
    EXPECT_FALSE(put_through(b, from_b, a));
    if (!lower_first) connect(a, b);
    carry_all(a, b);
    EXPECT_EQ(a.inbox, Texts{"from b"});
    EXPECT_EQ(b.inbox, Texts{"from a"});
  }
}

TEST(ChannelDialing, AReplayedCallIsTurnedAway) {
  Desk a(0), b(1);
  a.send(1, "once");
  const Dial dial = a.take<Dial>().value();
  ASSERT_TRUE(put_through(a, dial, b));
  EXPECT_FALSE(b.channels.on_incoming({0, dial.greeting}));
  break_link(a, b);
  EXPECT_FALSE(b.channels.on_incoming({0, dial.greeting}));
}

TEST(ChannelDialing, BacksOffAndNeverGivesUp) {
  Desk a(0);
  a.send(1, "patient");
  int dials = 0;
  for (int step = 0; step < 10'000; ++step, a.wait(1ms)) {
    const std::optional<Dial> dial = a.take<Dial>();
    if (dial) a.channels.on_dial_failed({1, dial->greeting.generation});
    dials += dial ? 1 : 0;
  }
  EXPECT_GT(dials, 10s / Limits().backoff_max);
  EXPECT_LT(dials, 40);
}

TEST(ChannelDialing, AnIdleLinkClosesAndLeavesNoTimer) {
  Desk a(0), b(1);
  acquaint(a, b);
  a.wait(Limits().close_idle_after + 1s);
  EXPECT_FALSE(a.open[1]);
  b.channels.link_broke(0);
  b.wait(1s);
  for (Desk* desk : {&a, &b}) {
    EXPECT_FALSE(desk->take<Dial>());
    EXPECT_EQ(desk->channels.next_tick(), never);
  }
}

TEST(ChannelDialing, ALinkIsProbedOnlyWhileAnAnswerIsMissing) {
  Desk a(0), b(1);
  acquaint(a, b);
  a.wait(1min);
  EXPECT_EQ(a.wire[1], "");

  a.send(1, "taken, and never acknowledged");
  carry(a, b);
  a.wait(Limits().acknowledge_within + 1s);
  EXPECT_EQ(a.wire[1], "");
  a.wait(Limits().probe_after);
  EXPECT_EQ(a.wire[1].size(), sizeof(FrameHeader));

  b.wait(1s);
  carry_all(a, b);
  a.wait(30s);
  EXPECT_EQ(a.wire[1], "");
}

TEST(ChannelDialing, ALinkThatStaysSilentIsMadeAnewEverMoreSeldom) {
  Desk a(0), b(1);
  acquaint(a, b);
  a.send(1, "swallowed on the way");
  for (const Duration patience : {timeouts::open_link_silence, 2 * timeouts::open_link_silence}) {
    for (Duration waited{}; waited < patience; waited += 1s) a.wait(1s);
    ASSERT_TRUE(a.open[1]);
    for (Duration waited{}; waited < 10s; waited += 1s) a.wait(1s);
    ASSERT_FALSE(a.open[1]);
    connect(a, b);
  }
}

TEST(ChannelDialing, AtTheCapTheOldestLinkThatRestsMakesRoom) {
  Desk a(0, {.links = 2}), b(1), c(2), d(3);
  acquaint(a, c);
  a.wait(1s);
  acquaint(a, b);
  a.wait(1s);
  acquaint(a, d);
  EXPECT_EQ(a.open, (std::map<Rank, bool>{{1, true}, {2, false}, {3, true}}));
}

TEST(ChannelDialing, SendsToARankThatHasExitedComplete) {
  Desk a(0, {.eager_bytes = 4});
  a.send(1, "a large one");
  EXPECT_FALSE(a.channels.settle());
  a.channels.on_dial_failed({1, a.take<Dial>().value().greeting.generation, true});
  a.send(1, "more");
  EXPECT_EQ(a.completed_sends, 2U);
  EXPECT_TRUE(a.channels.settle());
}

}  // namespace
}  // namespace ferry::protocol::channel
