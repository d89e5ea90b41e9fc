#include "protocol/drain/pace.h"

#include <gtest/gtest.h>

#include <array>

#include "protocol/drain/precopy_budget.h"

namespace ferry::protocol::drain {
namespace {

using Clocks = PaceSample::OfRank;

constexpr Clocks healthy{.ran = 1s};
constexpr Clocks at_half_speed{500ms, 500ms};

Pace after_a_second(const std::vector<Clocks>& ranks, Duration agent_ran, std::uint32_t cpus,
                    double known_slowdown = 0) {
  PaceSample before;
  PaceSample after{.at = Instant(1s), .agent_ran = agent_ran, .cpus = cpus};
  for (Rank rank = 0; rank < ranks.size(); ++rank) {
    before.ranks[rank] = {};
    after.ranks[rank] = ranks[rank];
  }
  PaceMeter meter;
  meter.add(before);
  meter.add(after);
  return meter.pace(known_slowdown);
}

TEST(Pace, IsThatOfTheSlowestRank) {
  EXPECT_DOUBLE_EQ(after_a_second({healthy, at_half_speed, healthy}, 0s, 3).slowdown, 0.5);
}

TEST(Pace, TellsTheAgentsWorkFromASlowNode) {
  const Pace full = after_a_second({at_half_speed, at_half_speed}, 1s, 2);
  EXPECT_EQ(full.slowdown, 0);
  EXPECT_EQ(full.held_up, 500ms);
  const Pace with_spare_cpus = after_a_second({at_half_speed, at_half_speed}, 1s, 4);
  EXPECT_DOUBLE_EQ(with_spare_cpus.slowdown, 0.5);
  EXPECT_EQ(with_spare_cpus.held_up, 0s);
}

TEST(Pace, DoesNotBlameTheNodeForWhatTheJobDoesToItself) {
  EXPECT_EQ(after_a_second({at_half_speed, at_half_speed}, 0s, 1).slowdown, 0);
  EXPECT_EQ(after_a_second({{500ms, 500ms, 500ms}}, 0s, 1).slowdown, 0);
}

TEST(Pace, IgnoresASlowRankThatHasTimeToSpare) {
  EXPECT_EQ(after_a_second({{.queued = 200ms, .ran = 200ms, .waited = 700ms}}, 0s, 1).slowdown, 0);
}

TEST(Pace, IncludesWhatWasKnownBefore) {
  EXPECT_EQ(after_a_second({healthy}, 0s, 1, 0.6).slowdown, 0.6);
}

TEST(Pace, ComparesWithTheTimeBeforeTheDrain) {
  const PaceSample at_rest{Instant(0s), {{0, {}}}};
  PaceMeter meter;
  meter.add({Instant(1s), {{0, {.waited = 200ms}}}}, at_rest);
  meter.add({Instant(2s), {{0, {.waited = 800ms}}}}, at_rest);
  const Pace before = meter.pace(0);
  meter.add({Instant(3s), {{0, {.waited = 1400ms}}}}, at_rest);
  EXPECT_NEAR(drag_between(before, meter.pace(0)), 0.5, 1e-9);
  EXPECT_NEAR(meter.usual_slack(0, 0.6), 0.2, 1e-9);
}

// Of 6 GB on a link of 1.2 GB/s. The ranks write 1.5 GB a second until they have written `hot`. The
// pre-copy watches them for that time and 0.3 s more, and then sends the rest.
struct Precopies {
  double hot = 0;
  double slowdown = 0;
  double agents_share = 0;

  std::optional<Duration> cut_at() const {
    constexpr double all = 6e9;
    PrecopyBudget budget;
    for (Duration now = 40ms;; now += 40ms) {
      const double seconds = to_seconds(now);
      const double sent = std::max(0.0, seconds - hot / 1.5e9 - 0.3) * 0.96e9;
      if (sent > all - hot) return std::nullopt;
      const std::array states{move::PrecopyState{
          .unsent_bytes = static_cast<std::uint64_t>(all - sent),
          .hot_bytes = static_cast<std::uint64_t>(std::min(hot, 1.5e9 * seconds))}};
      const Pace pace{
          .length = now, .held_up = from_seconds(agents_share * seconds), .slowdown = slowdown};
      budget.update(states, pace, false, 1.2e9);
      if (budget.is_spent()) return now;
    }
  }
};

TEST(PrecopyBudget, LetsAPrecopyThatCostsNothingRun) {
  EXPECT_FALSE(Precopies{.hot = 6e9}.cut_at());
}

TEST(PrecopyBudget, SendsCleanMemoryAheadOnSlowAndOnFullNodes) {
  EXPECT_FALSE(Precopies{.slowdown = 0.5}.cut_at());
  EXPECT_FALSE((Precopies{.hot = 0.6e9, .agents_share = 0.3}.cut_at()));
}

TEST(PrecopyBudget, DoesNotWatchASlowNodeRewriteItsMemory) {
  EXPECT_LT((Precopies{.hot = 6e9, .slowdown = 0.5}.cut_at().value()), 400ms);
}

TEST(PrecopyBudget, EndsAPrecopyThatSendsDearerThanTheFreeze) {
  EXPECT_LT(Precopies{.agents_share = 1}.cut_at().value(), 2500ms);
}

TEST(PrecopyBudget, BeginsNoneThatCannotEarnItsStart) {
  EXPECT_TRUE(may_precopy_pay(10ms, 1s, 0));
  EXPECT_TRUE(may_precopy_pay(5s, 200ms, 0.5));
  EXPECT_FALSE(may_precopy_pay(100ms, 200ms, 0.5));
  EXPECT_FALSE(may_precopy_pay(5s, 200ms, 0.75));
}

}  // namespace
}  // namespace ferry::protocol::drain
