#include <gmock/gmock.h>

#include "protocol/health/link_quality.h"

namespace ferry::protocol::health {
namespace {

using testing::Optional;
using testing::StartsWith;

TEST(LinkDefect, ALinkThatLosesPacketsBecauseItIsFullIsCalledNarrow) {
  const LinkQuality sound{.bytes_per_second = 1e9};
  constexpr double traffic = 2e6;
  EXPECT_THAT(find_defect({.loss = 0.005, .bytes_per_second = 1e6}, sound, traffic),
              Optional(StartsWith("carries 24 Mbit/s")));
  EXPECT_THAT(find_defect({.loss = 0.005, .bytes_per_second = 5e8}, sound, traffic),
              Optional(StartsWith("loses 0.5%")));
  EXPECT_THAT(find_defect({.loss = 0.03}, sound, traffic), Optional(StartsWith("loses 3.0%")));
}

}  // namespace
}  // namespace ferry::protocol::health
