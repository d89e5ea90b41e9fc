#include "unit/protocol/channel/desk.h"

namespace ferry::protocol::channel {
namespace {

TEST(ChannelSending, ALinkThatBreaksAtAnyByteLosesAndRepeatsNothing) {
  const Texts texts{"one", "", "larger than the eager limit", "four"};
  for (const std::uint64_t first : {0ULL, (1ULL << 32) - 2, 30'000'000'000ULL}) {
    for (std::size_t cut = 0; cut < 400; ++cut) {
      const Limits limits{.eager_bytes = 10, .chunk_bytes = 8, .first_sequence = first};
      Desk a(0, limits), b(1, limits);
      for (const std::string& text : texts) a.send(1, text);
      connect(a, b);
      for (std::size_t step = 0; step < cut; ++step) {
        carry(a, b, 1);
        carry(b, a, 1);
      }
      break_link(a, b);
      if (const auto dial = a.take<Dial>()) put_through(a, *dial, b);
      if (const auto dial = b.take<Dial>()) put_through(b, *dial, a);
      carry_all(a, b);
      // The large one was matched in its turn, and is whole last.
      ASSERT_EQ(b.inbox, (Texts{texts[0], texts[1], texts[3], texts[2]})) << "cut at " << cut;
      ASSERT_EQ(a.completed_sends, texts.size());
    }
  }
}

TEST(ChannelSending, GoesOnAfterShortWrites) {
  Desk a(0), b(1);
  a.wire_bytes_max = b.wire_bytes_max = 7;
  a.send(1, "a message");
  a.send(1, "and another");
  connect(a, b);
  carry_all(a, b);
  EXPECT_EQ(b.inbox, (Texts{"a message", "and another"}));
}

TEST(ChannelSending, CopiesUpToTheCapAndDefersTheRest) {
  Desk a(0, {.channel_copies_bytes = 10'000}), b(1);
  for (int count = 0; count < 100; ++count) a.send(1, std::string(1000, 'x'));
  while (a.channels.use_idle_time()) continue;
  EXPECT_EQ(a.completed_sends, 9U);
  EXPECT_FALSE(a.channels.try_inject({.peer = 1}, {}));

  connect(a, b);
  carry_all(a, b);
  EXPECT_EQ(b.inbox.size(), 100U);
  EXPECT_EQ(a.completed_sends, 100U);
  EXPECT_EQ(a.channels.copied_bytes(), 0U);
}

TEST(ChannelSending, APeerThatIsAwayDoesNotUseUpTheCopiesOfOthers) {
  Desk a(0, {.rank_copies_bytes = 10'000});
  while (a.channels.try_inject({.peer = 1}, {})) continue;
  EXPECT_TRUE(a.channels.try_inject({.peer = 2}, {}));
}

TEST(ChannelSending, AHaloIsCopiedOnlyIfTheProgramWaitsForIt) {
  Desk a(0), b(1);
  acquaint(a, b);
  a.send(1, std::string(100'000, 'x'));
  EXPECT_EQ(a.completed_sends, 0U);
  EXPECT_TRUE(a.channels.use_idle_time());
  EXPECT_EQ(a.completed_sends, 1U);
}

}  // namespace
}  // namespace ferry::protocol::channel
