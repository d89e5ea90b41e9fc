#include <gtest/gtest.h>

#include "image/replay/lag.h"

namespace ferry::image {
namespace {

const Instant twin_start = Instant() + 100s;

// The rank writes 100 bytes every second, and the source looks ten times a second.
struct Steps {
  void run(Duration until, Duration twin_behind) {
    for (; now < until;) {
      now += 100ms;
      const auto bytes_at = [](Duration time) {
        return 100 * std::max<std::int64_t>(time / 1s, 0);
      };
      consumed = std::max(consumed, bytes_at(now - twin_behind));
      lag.update(bytes_at(now), consumed, twin_start + now);
    }
  }

  TwinLag lag{twin_start};
  Duration now{};
  std::int64_t consumed = 0;
};

TEST(TwinLag, StaysWhileTheTwinComputes) {
  Steps steps;
  steps.run(5s, 2500ms);
  while (steps.now < 8s) {
    steps.run(steps.now + 100ms, 2500ms);
    EXPECT_EQ(steps.lag.value(), 2500ms);
  }
}

TEST(TwinLag, IsZeroForALevelTwinBetweenTheRanksCalls) {
  Steps steps;
  steps.run(3900ms, 0s);
  EXPECT_EQ(steps.lag.value(), 0s);
}

TEST(TwinLag, GrowsWhenTheTwinHangs) {
  Steps steps;
  steps.run(2s, 0s);
  steps.run(9s, 1h);
  EXPECT_NEAR(to_seconds(steps.lag.value()), 6, 0.11);
}

TEST(TwinLag, CountsFromTheSnapshotBeforeTheFirstLook) {
  TwinLag lag(twin_start);
  lag.update(4000, 0, twin_start + 4s);
  EXPECT_NEAR(to_seconds(lag.value()), 4, 0.01);
  lag.update(4000, 3000, twin_start + 4s);
  EXPECT_EQ(lag.value(), 1s);
}

}  // namespace
}  // namespace ferry::image
