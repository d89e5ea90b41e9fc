#include "agent/moves/chase_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ferry::agent {
namespace {

// Senders that could write at one rate, behind a link of another.
struct PacedChase {
  // Returns the share of the writes that have found a queue.
  double send_for(Duration length, double cpu_rate, double link_rate) {
    constexpr std::uint64_t bytes = 250'000;
    double writes = 0;
    double queued = 0;
    for (const Instant until = now + length; now < until; ++writes) {
      const auto paced = static_cast<double>(pacer.bytes_per_second());
      const double rate = paced > 0 ? std::min(paced, cpu_rate) : cpu_rate;
      now += from_seconds(bytes / std::min(rate, link_rate));
      pacer.note_write(bytes, rate > link_rate, now);
      queued += rate > link_rate ? 1 : 0;
    }
    return queued / writes;
  }

  ChasePacer pacer;
  Instant now = Instant() + 1h;
};

TEST(ChasePacer, IsNotHeldBackByAWaveThatLackedCpus) {
  PacedChase chase;
  chase.send_for(2s, 1e9, 3e9);
  EXPECT_EQ(chase.pacer.bytes_per_second(), 0U);
  chase.now += 100ms;
  EXPECT_LT(chase.send_for(5s, 8e9, 3e9), 0.05);
  EXPECT_NEAR(chase.pacer.bytes_per_second(), 2.9e9, 0.2e9);
}

TEST(ChasePacer, FollowsTheLinkDownAndUpAgain) {
  PacedChase chase;
  chase.send_for(1s, 8e9, 3e9);
  chase.send_for(1s, 8e9, 1e9);
  EXPECT_LT(chase.pacer.bytes_per_second(), 1e9);
  chase.send_for(3s, 8e9, 3e9);
  EXPECT_GT(chase.pacer.bytes_per_second(), 2.7e9);
}

}  // namespace
}  // namespace ferry::agent
