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

TEST(PrecopyTime, AFifthIsGrantedWhateverItAchieves) {
  EXPECT_TRUE(has_time({{start, 0, 1500 * megabyte}}, 19s));
  EXPECT_FALSE(has_time({{start, 0, 1500 * megabyte}}, 21s));
}

TEST(PrecopyTime, IsEndlessWithoutADeadline) {
  const std::vector<PrecopyState> stuck{{start, 0, 1500 * megabyte}};
  EXPECT_TRUE(has_time_to_precopy(stuck, start + 24h, never));
}

TEST(PrecopyTime, ARankWithASmallShareOfTheLinkInheritsTheRest) {
  const PrecopyState slow{start, 100 * megabyte, 1400 * megabyte};
  const PrecopyState fast{start, 1400 * megabyte, 100 * megabyte};
  EXPECT_FALSE(has_time({slow}, 25s));
  EXPECT_TRUE(has_time({slow, fast}, 25s));
}

TEST(PrecopyTime, EndsWhileTheRestStillFitsWithAMargin) {
  EXPECT_TRUE(has_time({{start, 1000 * megabyte, 750 * megabyte}}, 50s));
  EXPECT_FALSE(has_time({{start, 1000 * megabyte, 800 * megabyte}}, 50s));
}

}  // namespace
}  // namespace ferry::protocol::move
