#include "agent/output/spool_limit.h"

#include <gtest/gtest.h>

namespace ferry::agent {
namespace {

std::uint64_t plenty() {
  return UINT64_MAX;
}

TEST(SpoolLimit, SpoolsNothingWhileTheLauncherIsStillExpected) {
  SpoolLimit limit(plenty, Instant());
  EXPECT_FALSE(limit.allows_more(0, Instant() + 100ms));
  EXPECT_TRUE(limit.allows_more(0, Instant() + timeouts::launcher_expected));
}

TEST(SpoolLimit, SpoolsAtOnceForALauncherThatHasGone) {
  SpoolLimit limit(plenty, Instant());
  limit.note_launcher();
  EXPECT_TRUE(limit.allows_more(mebibyte, Instant() + 100ms));
  EXPECT_FALSE(limit.allows_more(SpoolLimit::bytes_max, Instant() + 100ms));
}

}  // namespace
}  // namespace ferry::agent
