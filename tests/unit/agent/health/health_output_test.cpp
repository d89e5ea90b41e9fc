#include "agent/health/health_output.h"

#include <gtest/gtest.h>

namespace ferry::agent {
namespace {

TEST(HealthOutput, TheEarliestDeadlineCountsAndIsNotTheReason) {
  const auto output = parse_health_output("\nferry-deadline: 90\nspot\nferry-deadline:  1.5\r\n");
  EXPECT_EQ(output.deadline, 1500ms);
  EXPECT_EQ(output.reason, "spot");
}

TEST(HealthOutput, ALineWithABadNumberIsQuoted) {
  for (const char* line : {"ferry-deadline: soon", "ferry-deadline: nan", "ferry-deadline: 3 min",
                           "ferry-deadline: 3s", "ferry-deadline:"}) {
    EXPECT_EQ(parse_health_output(line).deadline, std::nullopt);
    EXPECT_EQ(parse_health_output(line).reason, line);
  }
}

TEST(HealthOutput, ExtremeTimesAreClamped) {
  EXPECT_EQ(parse_health_output("ferry-deadline: -5").deadline, 0s);
  EXPECT_GT(parse_health_output("ferry-deadline: 1e300").deadline, 24h);
}

}  // namespace
}  // namespace ferry::agent
