#include "protocol/output/input.h"

#include <gmock/gmock.h>

namespace ferry::protocol::output {
namespace {

const InputClaim pipe{{"a pipe", "pipe 1"}};
const InputClaim other_pipe{{"a pipe", "pipe 2"}};
const InputClaim file{{"/input", "file", 0}};

Input claim(Feeder& feeder, const Inlet& inlet, const InputClaim& source) {
  feeder.take(inlet.request().value());
  feeder.offer(source);
  return feeder.next_input().value();
}

Input feed(Feeder& feeder, Inlet& inlet, std::string_view text, const InputClaim& source = pipe) {
  feeder.take(inlet.request().value());
  if (!feeder.has_permission()) {
    EXPECT_TRUE(inlet.take(claim(feeder, inlet, source)));
    feeder.take(inlet.request().value());
  }
  const ByteView bytes = as_bytes(text);
  if (feeder.wants_input()) feeder.offer(Bytes(bytes.begin(), bytes.end()));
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

TEST(Input, ANewLauncherGoesOnInAFileAndTheOldOneIsNotHeardAgain) {
  Feeder first(1);
  Feeder second(2);
  Inlet inlet;
  inlet.take(feed(first, inlet, "one ", file));
  const Input late = feed(first, inlet, "late", file);
  const Input next = feed(second, inlet, "two ", file);
  EXPECT_FALSE(inlet.take(late));
  EXPECT_TRUE(inlet.take(next));
  EXPECT_FALSE(inlet.take(late));
  EXPECT_EQ(as_text(inlet.unread), "one two ");
}

TEST(Input, ANewLauncherGoesOnOnlyWithTheSamePipe) {
  Feeder first(1);
  Feeder second(2);
  Inlet inlet;
  inlet.take(feed(first, inlet, "one "));
  EXPECT_FALSE(inlet.take(claim(second, inlet, other_pipe)));
  EXPECT_TRUE(inlet.take(claim(second, inlet, pipe)));
  EXPECT_FALSE(may_read(inlet.progress, 1, pipe));
}

TEST(Input, NobodyGoesOnBehindAHoleUnlessTheUserSaysSo) {
  Feeder first(1);
  Feeder second(2);
  Inlet inlet;
  feed(first, inlet, "lost with the launcher");
  EXPECT_FALSE(inlet.take(claim(second, inlet, pipe)));
  EXPECT_FALSE(inlet.take({.launcher = 2, .content = Bytes()}));
  EXPECT_TRUE(inlet.take(claim(second, inlet, {other_pipe.source, true})));
}

TEST(Input, TheNullDeviceHasNoHole) {
  const InputClaim null{{"/dev/null", "/dev/null"}};
  Feeder first(1);
  Feeder second(2);
  Inlet inlet;
  feed(first, inlet, "", null);
  EXPECT_FALSE(inlet.take(claim(second, inlet, pipe)));
  EXPECT_TRUE(inlet.take(claim(second, inlet, null)));
}

TEST(Input, AFullInletAsksForNothing) {
  const Inlet inlet{.unread = Bytes(Inlet::capacity_bytes)};
  EXPECT_FALSE(inlet.request());
}

}  // namespace
}  // namespace ferry::protocol::output
