#include "cli/units.h"

#include <gtest/gtest.h>

namespace ferry::cli {
namespace {

TEST(Bandwidth, TakesBytesAndBits) {
  for (const char* text : {"1250MB/s", "1.25GB/s", "10Gbit/s", "10Gbps", "10 Gb/s", "1250M",
                           "1250000000", "1.25e9B/s"}) {
    EXPECT_EQ(parse_bandwidth(text).value_or(0), 1'250'000'000) << text;
  }
  EXPECT_EQ(parse_bandwidth("2MiB/s").value_or(0), 2 << 20);
  EXPECT_EQ(parse_bandwidth("10kB/s").value_or(0), 10'000);
}

TEST(Bandwidth, RejectsWhatIsNoRate) {
  for (const char* text : {"", "fast", "0", "-1MB/s", "MB/s", "1MB/h", "nan", "inf", "1XB/s"}) {
    EXPECT_FALSE(parse_bandwidth(text)) << text;
  }
}

}  // namespace
}  // namespace ferry::cli
