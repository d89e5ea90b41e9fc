#include "unit/protocol/directory/fixture.h"

namespace ferry::protocol::directory {
namespace {

struct Stalls : LinkRouterTest {
  // Links that live this long, one after another. Whether the path was taken for a narrow one.
  bool link(int count, Duration life, std::uint64_t frames_each = 0) {
    bool mss_clamped = false;
    for (; count > 0; --count, now += life) {
      router.on_welcome(dial().serial, received += frames_each, now);
      mss_clamped |= !only<UseSmallPackets>(router.take_actions()).empty();
    }
    return mss_clamped;
  }

  std::uint64_t received = 7;
};

TEST_F(Stalls, ThreeLinksThatTimeOutWithNothingCarriedAreNamedOnce) {
  EXPECT_FALSE(link(3, 5s));
  EXPECT_TRUE(link(1, 5s));
  EXPECT_FALSE(link(10, 5s));
}

TEST_F(Stalls, LinksThatCarryOrAreResetOrLieIdleAreNone) {
  EXPECT_FALSE(link(10, 5s, 1));
  EXPECT_FALSE(link(100, 1s));
  EXPECT_FALSE(link(10, 2min));
}

TEST_F(Stalls, GreetingsAfterMovesThatFailedAreNone) {
  for (int move = 0; move < 10; ++move) {
    router.hold(local_rank, now);
    router.release(local_rank);
    EXPECT_FALSE(link(1, 5s));
  }
}

TEST_F(Stalls, OneStarvedStreamIsNoLossWhileOthersDeliver) {
  using enum MtuBlackholeDetector::CopySample;
  auto copy = router.mtu_detector().begin_copy(0);
  EXPECT_EQ(copy.sample(true, 1000), delivering);
  EXPECT_EQ(copy.sample(true, 2000), delivering);
  EXPECT_EQ(copy.sample(true, 2000), losing);
  EXPECT_EQ(copy.sample(false, 2000), delivering);
}

TEST_F(Stalls, AStreamThatHasStarvedGetsAsLongAgainOnceTheOthersAreDone) {
  MtuBlackholeDetector& detector = router.mtu_detector();
  auto copy = detector.begin_copy(0);
  for (int count = 1; count <= 100; ++count)
    EXPECT_FALSE(detector.on_copy_sample(copy, copy.sample(true, count)));
  for (int count = 1; count < 100 + 40; ++count)
    EXPECT_FALSE(detector.on_copy_sample(copy, copy.sample(true, 100)));
  EXPECT_TRUE(detector.on_copy_sample(copy, copy.sample(true, 100)));
}

TEST_F(Stalls, ACopyThatLosesFor8SecondsOnEndIsBlamedUnlessItBeganClamped) {
  using enum MtuBlackholeDetector::CopySample;
  MtuBlackholeDetector& detector = router.mtu_detector();
  auto copy = detector.begin_copy(0);
  for (const auto last : {delivering, losing}) {
    for (int count = 0; count < 39; ++count) EXPECT_FALSE(detector.on_copy_sample(copy, losing));
    EXPECT_EQ(detector.on_copy_sample(copy, last), last == losing);
  }
  EXPECT_EQ(only<UseSmallPackets>(router.take_actions()).size(), 1U);
  auto retry = detector.begin_copy(0);
  EXPECT_FALSE(detector.on_copy_sample(retry, timed_out));
  auto elsewhere = detector.begin_copy(1);
  EXPECT_TRUE(detector.on_copy_sample(elsewhere, timed_out));
}

TEST_F(Stalls, OnlyPairsThatHaveDialledLatelyAreKept) {
  MtuBlackholeDetector& watch = router.mtu_detector();
  constexpr Location elsewhere{.node = 1000};
  for (Rank peer = 0; peer < 1000; ++peer, now += 1s) {
    watch.on_welcome({.caller = {local_rank, {}}, .callee = {peer, elsewhere}}, 0, now);
  }
  EXPECT_GE(watch.watched_pairs(), 30U);
  EXPECT_LE(watch.watched_pairs(), 61U);
}

}  // namespace
}  // namespace ferry::protocol::directory
