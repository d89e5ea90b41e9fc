#include "protocol/drain/common_stalls.h"

#include <gmock/gmock.h>

namespace ferry::protocol::drain {
namespace {

TEST(CommonStalls, ADrainWithoutADeadlineLearnsOfAStormWhileItWaits) {
  CommonStalls stalls{Instant()};
  EXPECT_FALSE(stalls.may_begin(all_stalls, never, Instant(10s)));
  stalls.on_answer(stalls.take_question().value().stall, StallReadiness::storm);
  EXPECT_EQ(stalls.take_question().value().stall, all_stalls);
  EXPECT_FALSE(stalls.may_begin(all_stalls, never, Instant(49s)));
  EXPECT_TRUE(stalls.may_begin(all_stalls, never, Instant(50s)));
}

TEST(CommonStalls, ASilentRootDoesNotMeanThatFewNodesAreDrained) {
  CommonStalls stalls{Instant()};
  EXPECT_FALSE(stalls.may_begin(all_stalls, never, Instant(1s)));
  EXPECT_FALSE(stalls.may_begin(all_stalls, never, Instant(8s)));
  EXPECT_TRUE(stalls.may_begin(all_stalls, never, Instant(9s)));
}

TEST(CommonStalls, WaitsForTheFreezeAfterItHasGivenUpOnTheSnapshots) {
  CommonStalls stalls{Instant()};
  EXPECT_FALSE(stalls.may_begin(1, never, Instant()));
  EXPECT_TRUE(stalls.may_begin(1, never, Instant(1h)));
  EXPECT_TRUE(stalls.may_begin(2, never, Instant(1h)));
  EXPECT_LT(stalls.stalls_ready(), all_stalls);
  EXPECT_FALSE(stalls.may_begin(all_stalls, never, Instant(1h)));
}

TEST(CommonStalls, OneOfAFewDrainsWaitsInVainOnlyOnce) {
  CommonStalls stalls{Instant()};
  EXPECT_FALSE(stalls.may_begin(1, never, Instant(10s)));
  stalls.on_answer(1, StallReadiness::some_are_not_ready);
  EXPECT_TRUE(stalls.may_begin(1, never, Instant(18s)));
  EXPECT_TRUE(stalls.may_begin(all_stalls, never, Instant(18s)));
}

TEST(CommonStalls, TakesPartAgainAfterItHasWaitedForRoom) {
  CommonStalls stalls{Instant()};
  stalls.stand_aside(Instant(1h));
  EXPECT_EQ(stalls.stalls_ready(), all_stalls);
  stalls.take_part();
  EXPECT_EQ(stalls.stalls_ready(), 0);
  EXPECT_FALSE(stalls.may_begin(all_stalls, never, Instant(1h + 1s)));
  stalls.on_answer(all_stalls, StallReadiness::storm);
  EXPECT_FALSE(stalls.may_begin(all_stalls, never, Instant(1h + 30s)));
  EXPECT_TRUE(stalls.may_begin(all_stalls, never, Instant(1h + 31s)));
}

}  // namespace
}  // namespace ferry::protocol::drain
