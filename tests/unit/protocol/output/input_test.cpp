#include "protocol/output/input.h"

#include <gmock/gmock.h>

namespace ferry::protocol::output {
namespace {

Input feed(Feeder& feeder, const Inlet& inlet, std::string_view text) {
  feeder.take(inlet.request().value());
  const ByteView bytes = as_bytes(text);
  if (feeder.is_hungry()) feeder.offer({bytes.begin(), bytes.end()});
  return feeder.next_input().value();
}

TEST(Input, ALostChunkIsSentAgainAndARepeatedOneIsDropped) {
  Feeder feeder(1);
  Inlet inlet;
  feed(feeder, inlet, "one ");
  const Input again = feed(feeder, inlet, "never read");
  EXPECT_TRUE(inlet.take(again));
  EXPECT_FALSE(inlet.take(again));
  inlet.take(feed(feeder, inlet, "two"));
  inlet.take(feed(feeder, inlet, ""));
  EXPECT_EQ(as_text(inlet.unread), "one two");
  EXPECT_TRUE(inlet.ended);
}

TEST(Input, ARequestFromTheRanksFormerNodeLeadsNowhere) {
  Feeder feeder(1);
  Inlet inlet;
  const InputWanted stale = inlet.request().value();
  inlet.take(feed(feeder, inlet, "one"));
  feed(feeder, inlet, "two");
  feeder.take(stale);
  EXPECT_FALSE(feeder.next_input());
}

TEST(Input, ANewLauncherGoesOnAndTheOldOneIsNotHeardAgain) {
  Feeder first(1);
  Feeder second(2);
  Inlet inlet;
  inlet.take(feed(first, inlet, "one "));
  const Input late = feed(first, inlet, "late");
  inlet.take(feed(second, inlet, "two "));
  EXPECT_FALSE(inlet.take(late));
  EXPECT_EQ(as_text(inlet.unread), "one two ");
}

TEST(Input, AFullInletAsksForNothing) {
  const Inlet inlet{.unread = Bytes(Inlet::capacity_bytes)};
  EXPECT_FALSE(inlet.request());
}

}  // namespace
}  // namespace ferry::protocol::output
