#include "protocol/drain/deadline.h"

#include <gtest/gtest.h>

namespace ferry::protocol::drain {
namespace {

const Instant start{1h};

Deadline in(Duration time, Duration doubt = {}) {
  Deadline deadline;
  deadline.tighten(start + time, doubt, start);
  return deadline;
}

TEST(Deadline, WithoutOneNothingIsUrgent) {
  const Deadline none;
  EXPECT_FALSE(none.is_ahead(start));
  EXPECT_EQ(none.latest_freeze(100h, 1s), never);
  EXPECT_EQ(none.end_of_patience(), never);
  EXPECT_FALSE(none.leaves_no_time_to_search(100h, start));
}

TEST(Deadline, ACopyOfEverythingFitsAfterTheLatestFreeze) {
  for (const Duration copy : {0s, 1s, 10s, 20s, 100s})
    EXPECT_LT(in(30s).latest_freeze(copy, {}) + copy, start + 29s);
}

TEST(Deadline, AShortCopyLeavesMostOfTheNoticeAndALongOneNone) {
  EXPECT_GT(in(30s).latest_freeze(5s, 100ms), start + 20s);
  EXPECT_LT(in(30s).latest_freeze(25500ms, 100ms), start);
}

TEST(Deadline, ASlowPreparationBringsTheFreezeForward) {
  EXPECT_LT(in(30s).latest_freeze(5s, 6s), start);
}

TEST(Deadline, TheEarliestCounts) {
  Deadline deadline = in(30s);
  deadline.tighten(start + 60s, {}, start + 1s);
  EXPECT_FALSE(deadline.is_ahead(start + 30s));
  deadline.tighten(start + 10s, {}, start + 2s);
  EXPECT_EQ(deadline.latest_freeze(1s, {}), in(10s).latest_freeze(1s, {}));
}

TEST(Deadline, DoubtHurriesTheFreezeButDoesNotShortenTheTrying) {
  EXPECT_EQ(in(30s, 5s).latest_freeze(1s, {}), in(25s).latest_freeze(1s, {}));
  EXPECT_TRUE(in(30s, 5s).is_ahead(start + 29s));
}

TEST(Deadline, ASearchIsSkippedOnlyIfItWouldSpoilACopyThatFits) {
  EXPECT_FALSE(in(30s).leaves_no_time_to_search(25s, start));
  EXPECT_TRUE(in(30s).leaves_no_time_to_search(29s, start));
  EXPECT_FALSE(in(30s).leaves_no_time_to_search(31s, start));
}

TEST(Cargo, CountsTheWorkOnFilesAndSurvivesADeadLink) {
  EXPECT_EQ((Cargo{2'000'000, 3s}.copy_time(1e6)), 5s);
  EXPECT_LT(in(30s).latest_freeze(Cargo{UINT64_MAX}.copy_time(1), {}), start);
}

Duration time_for(int ranks, RankContents each, std::uint32_t cpus) {
  Cargo cargo;
  for (int rank = 0; rank < ranks; ++rank) cargo.add_rank(each, cpus);
  return cargo.copy_time(1e9);
}

TEST(Cargo, CountsRanksThreadsAndOpenFiles) {
  EXPECT_LT(time_for(4, {1, 3, 20}, 4), 50ms);
  EXPECT_GT(time_for(192, {1, 3, 20}, 192), 1s);
  EXPECT_GT(time_for(192, {1, 3, 20}, 1), 4s);
  EXPECT_GT(time_for(1, {1, 5'000, 20}, 192), 10s);  // further CPUs do not help one rank
  EXPECT_GT(time_for(1, {1, 3, 15'000}, 192), 3s);
}

}  // namespace
}  // namespace ferry::protocol::drain
