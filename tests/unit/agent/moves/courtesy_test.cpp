#include "agent/moves/courtesy.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ferry::agent {
namespace {

// A link whose queue holds 5 ms, with a pre-copy and the job's own traffic on it.
struct Link {
  void run(Duration time) {
    constexpr Duration tick = 200us;
    sent = 0;
    queued_share = 0;
    for (const Instant end = now + time; now < end; now += tick) {
      const auto allowed = static_cast<double>(courtesy.bytes_per_second(now));
      const double most = queue < 5ms ? 2 * capacity : std::max(capacity - job_rate, capacity / 2);
      const double rate = allowed == 0 ? most : std::min(allowed, most);
      queue += from_seconds(to_seconds(tick) * ((rate + job_rate) / capacity - 1));
      queue = std::clamp<Duration>(queue, 0s, 5ms);
      courtesy.note(static_cast<std::uint64_t>(rate * to_seconds(tick)), queue, now);
      sent += rate * to_seconds(tick);
      if (queue > 500us) queued_share += to_seconds(tick) / to_seconds(time);
    }
  }

  double capacity = 0;
  double job_rate = 0;
  Courtesy courtesy;
  Instant now = Instant() + 1h;
  Duration queue{};
  double sent = 0;
  double queued_share = 0;
};

TEST(Courtesy, UsesMostOfWhatIsFreeAndRarelyQueues) {
  for (const double capacity : {125e6, 1250e6}) {
    Link link{capacity, capacity / 4};
    link.run(10s);
    EXPECT_GT(link.sent / 10, 0.7 * (capacity - link.job_rate));
    EXPECT_LT(link.queued_share, 0.1);
  }
}

TEST(Courtesy, IsNotStarvedByAJobThatFillsTheLink) {
  Link link{1250e6, 1250e6};
  link.run(10s);
  EXPECT_GT(link.sent / 10, link.capacity / 10);
}

// On an overloaded node every round trip is slow, so the rate never rises by itself.
TEST(Courtesy, RecoversFromAProbeDuringWhichTheAgentHardlyRan) {
  Link link{1250e6, 1250e6};
  link.courtesy.note(4'000'000, 1ms, link.now);
  for (int writes = 0; writes < 3; ++writes) link.courtesy.note(16'000, 1ms, link.now += 1s);
  link.queue = 5ms;
  link.run(10s);
  EXPECT_GT(link.sent / 10, link.capacity / 10);
}

TEST(Courtesy, DoesNotTakeATrickleOnARestlessNetworkForTheLinksSpeed) {
  Link link{1250e6};
  link.courtesy.note(4'000'000, 1ms, link.now);
  for (int write = 0; write < 100; ++write) link.courtesy.note(4096, 1ms, link.now += 10ms);
  link.run(1s);
  EXPECT_GT(link.sent, link.capacity / 2);
}

}  // namespace
}  // namespace ferry::agent
