#include "unit/protocol/channel/desk.h"

namespace ferry::protocol::channel {
namespace {

TEST(ChannelReceiving, AcknowledgesOnOtherTrafficOrElseAfterAWhile) {
  Desk a(0), b(1);
  acquaint(a, b);
  a.send(1, "ping");
  carry(a, b);
  EXPECT_EQ(b.wire[0], "");
  b.send(0, "pong");
  carry(b, a);
  EXPECT_EQ(a.channels.copied_bytes(), 0U);

  a.wait(Limits().acknowledge_within);
  carry(a, b);
  EXPECT_EQ(b.channels.copied_bytes(), 0U);
}

TEST(ChannelReceiving, ACrowdedRankTakesOneWindowAtATime) {
  const Limits limits{.window_bytes = 10 * FrameHeader{}.credit_cost()};
  Desk a(0, limits), b(1, limits);
  b.is_crowded = true;
  for (int count = 0; count < 100; ++count) a.send(1, "");
  connect(a, b);
  b.wait(1s);
  carry_all(a, b);
  EXPECT_EQ(b.inbox.size(), 10U);
  b.channels.release_credit();
  carry_all(a, b);
  EXPECT_EQ(b.inbox.size(), 10U);
  b.is_crowded = false;
  b.channels.release_credit();
  b.is_crowded = true;
  carry_all(a, b);
  EXPECT_EQ(b.inbox.size(), 20U);

  b.is_crowded = false;
  b.channels.release_credit();
  carry_all(a, b);
  EXPECT_EQ(b.inbox.size(), 100U);
}

TEST(ChannelReceiving, ACrowdedRankGetsOffersOfTheLongMessagesThatAreNotYetWritten) {
  Desk a(0), b(1);
  acquaint(a, b);
  a.wire_bytes_max = 1000;
  Texts texts{"short"};
  for (const char letter : {'a', 'b', 'c'}) texts.emplace_back(short_bytes_max + 1, letter);
  b.is_crowded = true;
  for (const std::string& text : texts) a.send(1, text);
  carry(a, b);
  b.channels.settle();
  break_link(a, b);  // within the first long message, which must be sent again as it was
  connect(a, b);
  b.send(0, "crowded");
  carry(b, a);
  carry_all(a, b);
  b.wait(1s);
  carry_all(a, b);
  EXPECT_EQ(b.inbox, texts);
  EXPECT_EQ(b.offers, 2U);
  EXPECT_EQ(a.completed_sends, texts.size());
}

TEST(ChannelReceiving, ARankDoesNotSettleWhileItHasOfferedWhatMpiWouldHaveBuffered) {
  Desk a(0), b(1);
  acquaint(a, b);
  b.is_crowded = a.lets_stay = true;
  b.accepts = false;
  for (const char letter : {'a', 'b'}) {
    a.send(1, std::string(8 * kibibyte, letter));
    carry_all(a, b);
    b.wait(1s);
    carry_all(a, b);
  }
  EXPECT_EQ(b.offers, 1U);
  EXPECT_FALSE(a.channels.settle());
  break_link(a, b);
  a.wait(1s);
  EXPECT_FALSE(a.channels.settle());
  const std::size_t completed = a.completed_sends;
  a.channels.on_dial_failed({1, a.take<Dial>().value().greeting.generation, true});
  EXPECT_TRUE(a.channels.settle());
  EXPECT_EQ(a.completed_sends, completed + 1);
}

TEST(ChannelReceiving, CreditOutlastsItsThirtyTwoBits) {
  Desk a(0), b(1);
  acquaint(a, b);
  b.discards = true;
  const Bytes message(eager_bytes_max);
  for (std::uint64_t bytes = 0; bytes < (1ULL << 32) + 8 * mebibyte; bytes += message.size()) {
    a.channels.send({.peer = 1}, message, nullptr);
    ASSERT_EQ(a.wire[1].size(), sizeof(FrameHeader) + message.size());
    carry_all(a, b);
  }
}

TEST(ChannelReceiving, AMalformedFrameStopsTheJobAndDeliversNothing) {
  const std::vector<FrameHeader> frames{
      {.kind = static_cast<FrameKind>(77), .sequence = 1},
      {.lane = lane_count, .sequence = 1},
      {.bytes = eager_bytes_max + 1, .sequence = 1},
      {.sequence = 0},
      {.sequence = 2},
      {.sequence = 1, .received = 1},
      {.kind = FrameKind::request, .sequence = 1},
      {.kind = FrameKind::chunk, .sequence = 1},
  };
  for (const FrameHeader& frame : frames) {
    Desk a(0), b(1);
    acquaint(a, b);
    b.channels.arrived(0, bytes_of(frame));
    EXPECT_TRUE(b.take<Abort>());
    EXPECT_FALSE(b.open[0]);
    EXPECT_EQ(b.inbox, Texts{});
  }
}

TEST(ChannelReceiving, NoRequestOrChunkReachesPastItsBuffer) {
  const Limits limits{.eager_bytes = 4};
  Desk a(0, limits), b(1, limits);
  a.send(1, "ten bytes.");
  connect(a, b);
  carry(a, b);
  a.channels.arrived(1, bytes_of({.kind = FrameKind::request, .bytes = 11}));
  b.channels.arrived(0, bytes_of({.kind = FrameKind::chunk, .bytes = 11, .sequence = 1}));
  EXPECT_TRUE(a.take<Abort>());
  EXPECT_TRUE(b.take<Abort>());
}

}  // namespace
}  // namespace ferry::protocol::channel
