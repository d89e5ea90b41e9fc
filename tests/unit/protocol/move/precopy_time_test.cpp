#include "protocol/move/precopy_time.h"

#include <gtest/gtest.h>

#include <vector>

namespace ferry::protocol::move {
namespace {

const Instant start = Instant() + 1h;
constexpr std::uint64_t megabyte = 1'000'000;

bool has_time(const std::vector<PrecopyState>& precopies, Duration spent) {
  return has_time_to_precopy(precopies, start + spent, start + 100s);
}

TEST(PrecopyTime, ATenthIsGrantedWhateverItAchieves) {
  EXPECT_TRUE(has_time({{start, 0, 1500 * megabyte}}, 9s));
  EXPECT_FALSE(has_time({{start, 0, 1500 * megabyte}}, 11s));
}

TEST(PrecopyTime, IsEndlessWithoutADeadline) {
  const std::vector<PrecopyState> stuck{{start, 0, 1500 * megabyte}};
  EXPECT_TRUE(has_time_to_precopy(stuck, start + 24h, never));
}

TEST(PrecopyTime, ARankWithASmallShareOfTheLinkInheritsTheRest) {
  const PrecopyState slow{start, 100 * megabyte, 1400 * megabyte};
  const PrecopyState fast{start, 1400 * megabyte, 100 * megabyte};
  EXPECT_FALSE(has_time({slow}, 20s));
  EXPECT_TRUE(has_time({slow, fast}, 20s));
}

TEST(PrecopyTime, EndsWhileTheRestStillFitsWithAMargin) {
  EXPECT_TRUE(has_time({{start, 1000 * megabyte, 600 * megabyte}}, 50s));
  EXPECT_FALSE(has_time({{start, 1000 * megabyte, 700 * megabyte}}, 50s));
}

}  // namespace
}  // namespace ferry::protocol::move
