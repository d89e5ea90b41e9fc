#include "image/keeper/pid_range.h"

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <utility>

namespace ferry::image::keeper {
namespace {

// The next `depth` pids of each process in `indices`, as the kernel would count them.
std::set<std::int32_t> first_pids(JobPids job, std::uint32_t indices, std::int32_t pid_max,
                                  std::int64_t depth) {
  std::set<std::int32_t> pids;
  for (std::uint32_t index = 0; index < indices; ++index) {
    const std::int32_t first = first_pid_of_range(job, index, pid_max);
    for (const std::int64_t step : {std::int64_t{0}, depth - 1})
      pids.insert(wrap_pid(first + step, pid_max));
  }
  return pids;
}

void expect_outside_of_job(const std::set<std::int32_t>& pids, JobPids job, std::int32_t pid_max) {
  EXPECT_GE(*pids.begin(), pid_after_wrap);
  EXPECT_LT(*pids.rbegin(), pid_max);
  EXPECT_EQ(pids.lower_bound(job.first),
            pids.lower_bound(job.first + static_cast<std::int32_t>(job.count)));
}

TEST(PidRange, EachProcessHasItsShareOfTheFreePids) {
  for (const std::int32_t pid_max : {24'000, 32'768}) {
    for (const std::uint32_t count : {1U, 5U, 2048U, 4096U}) {
      for (const std::int32_t first : {1000, 15'999}) {
        const std::int64_t share = (pid_max - pid_after_wrap - count) / std::bit_ceil(count);
        const auto pids = first_pids({first, count}, count, pid_max, share);
        EXPECT_EQ(pids.size(), 2 * count);
        expect_outside_of_job(pids, {first, count}, pid_max);
      }
    }
  }
}

TEST(PidRange, NoTwoChoicesOfAJobOverlap) {
  for (const std::uint32_t count : {1U, 5U, 128U, 2048U}) {
    std::map<std::int32_t, std::int32_t> ends;
    for (std::uint32_t index = 0; index < count; ++index) {
      const RangeChoices choices({15'999, count}, {index, std::min(count, 128U)});
      ASSERT_GE(choices.size(), 2);
      for (std::uint32_t choice = 0; choice < choices.size(); ++choice) {
        const PidRange range = choices[choice];
        ASSERT_GE(range.count, 1000);
        ASSERT_TRUE(ends.emplace(range.first, range.first + range.count).second);
      }
    }
    std::int32_t free = small_pid_max;
    for (const auto& [first, end] : ends) ASSERT_GE(first, std::exchange(free, end));
    EXPECT_LE(free, large_pid_max);
  }
}

TEST(PidRange, TheRanksOfTheLargestJobBeginApartUnderTheLargeLimit) {
  std::set<std::int32_t> starts;
  for (std::uint32_t index = 0; index < 16'384; ++index) {
    const PidRange range = RangeChoices({15'999, 16'384}, {index, 128})[0];
    EXPECT_TRUE(range.contains(range.start));
    starts.insert(range.start);
  }
  EXPECT_EQ(starts.size(), 16'384);
}

TEST(PidRange, NeighboursStayApartWhenThereAreTooFewPidsForAll) {
  const JobPids job{15'999, 16'384};
  EXPECT_EQ(first_pids(job, 128, 32'768, 125).size(), 2 * 128);
  expect_outside_of_job(first_pids(job, job.count, 32'768, 1), job, 32'768);
}

TEST(PidRange, NeighboursNeverShareARange) {
  for (const std::uint32_t count : {33U, 100U, 129U, 2048U}) {
    const JobPids job{15'999, count};
    const std::uint32_t first = (count - std::min(count, 128U)) / 2;
    std::set<std::int32_t> pids;
    for (std::uint32_t index = first; index < std::min(count, first + 128); ++index) {
      const PidRange range = pid_range_of(job, index, 32'768);
      EXPECT_GE(range.count, 230);
      EXPECT_TRUE(range.contains(range.start));
      for (int step = 0; step < range.count; ++step)
        ASSERT_TRUE(pids.insert(wrap_pid(range.first + step, 32'768)).second) << count;
    }
    expect_outside_of_job(pids, job, 32'768);
  }
}

TEST(PidRange, RanksThatShareARangeBeginApart) {
  std::set<std::int32_t> starts;
  for (std::uint32_t index = 0; index < 2048; ++index)
    starts.insert(pid_range_of({1000, 2048}, index, 32'768).start);
  EXPECT_EQ(starts.size(), 2048);
}

TEST(PidRange, HostsWhoseLimitsFollowTheirCpusAgree) {
  EXPECT_EQ(first_pid_of_range({1000, 8}, 3, 49'152), first_pid_of_range({1000, 8}, 3, 131'072));
}

TEST(PidRange, ARangeGoesOnWhereTheKernelsCounterDoes) {
  const PidRange range{32'000, 1000, 32'768};
  for (const int inside : {32'000, 32'767, pid_after_wrap, pid_after_wrap + 231})
    EXPECT_TRUE(range.contains(inside)) << inside;
  for (const int outside : {31'999, pid_after_wrap + 232})
    EXPECT_FALSE(range.contains(outside)) << outside;
}

TEST(PidRange, ACounterFromAHostWithAHigherLimitWraps) {
  EXPECT_EQ(wrap_pid(32'767, 32'768), 32'767);
  EXPECT_EQ(wrap_pid(32'768, 32'768), pid_after_wrap);
  EXPECT_LT(wrap_pid(4'000'000, 32'768), 32'768);
}

}  // namespace
}  // namespace ferry::image::keeper
