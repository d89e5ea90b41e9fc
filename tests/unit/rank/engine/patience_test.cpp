#include "rank/engine/patience.h"

#include <gtest/gtest.h>

namespace ferry::rank {
namespace {

class PatienceTest : public testing::Test {
 protected:
  // Polls until the advice is to sleep, or for a second, and returns for how long.
  Duration poll_until_sleep(Duration each_poll, Duration each_yield) {
    const Instant began = now;
    patience.reset();
    while (now - began < 1s) {
      now += each_poll;
      if (patience.count_vain_poll() % Patience::polls_in_round != 0) continue;
      const Patience::Advice advice = patience.advise(now);
      if (advice == Patience::Advice::sleep) break;
      if (advice == Patience::Advice::yield) patience.yielded(now += each_yield);
    }
    return now - began;
  }

  Patience patience;
  Instant now = Instant() + 1h;
};

TEST_F(PatienceTest, OnItsOwnCoreAThreadSpinsFirstAndThenSleepsForAWhile) {
  const Duration spun = poll_until_sleep(100ns, 1us);
  EXPECT_GE(spun, Patience::spin_for);
  EXPECT_LT(spun, 2 * Patience::spin_for);
  EXPECT_LE(patience.wake_at(), now + spun);
}

TEST_F(PatienceTest, OnASharedCoreItSoonStopsSpinningUntilTheCoreIsFreeAgain) {
  poll_until_sleep(100ns, 3ms);
  EXPECT_GT(poll_until_sleep(100ns, 3ms), 50us);
  Duration spun{};
  for (int wait = 0; wait < 100; ++wait) spun += poll_until_sleep(100ns, 3ms);
  EXPECT_LT(spun / 100, 5us);
  now += 1s;
  EXPECT_GE(poll_until_sleep(100ns, 1us), Patience::spin_for);
}

TEST_F(PatienceTest, AThreadThatWorksBetweenPollsNeverSleeps) {
  EXPECT_GE(poll_until_sleep(50us, 3ms), 1s);
}

}  // namespace
}  // namespace ferry::rank
