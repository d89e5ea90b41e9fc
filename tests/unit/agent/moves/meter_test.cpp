#include "agent/moves/meter.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace ferry::agent {
namespace {

const Instant start = Instant() + 1h;

TEST(Throttle, SpacesTurnsAtItsRateAndGivesNoCreditForIdleTime) {
  Throttle throttle;
  throttle.set_rate(1'000'000);
  Throttle::Turn turn;
  for (std::size_t sent = 0; sent <= 2'000'000; sent += turn.bytes) {
    turn = throttle.take(mebibyte, start);
    EXPECT_LE(turn.bytes, 10'000);
  }
  EXPECT_NEAR(to_seconds(turn.begins - start), 2, 0.01);
}

TEST(Throttle, GivesEachSharedCpuOneSliceInAPeriodAndNeverABurst) {
  Throttle throttle;
  const Meter meter{
      .planned_bytes_per_second = 1'000'000'000, .shares_cpus = true, .cpu_count = 10};
  for (int cpu = 0; cpu < 10; ++cpu) {
    const Throttle::Turn turn = throttle.take_yielding(1'000'000, start, meter);
    EXPECT_EQ(turn.bytes, 200'000);
    EXPECT_NEAR(to_seconds(turn.begins - start), cpu * 200e-6, 1e-6);
  }
}

TEST(Throttle, NeverDelaysWithoutACap) {
  Throttle throttle;
  throttle.take(gibibyte, start);
  EXPECT_EQ(throttle.take(gibibyte, start).begins, start);
}

}  // namespace
}  // namespace ferry::agent
