#include "agent/moves/source/home_cpus.h"

#include <gtest/gtest.h>

namespace ferry::agent {
namespace {

TEST(HomeCpus, OnlyARankThatSharesItsCpuOrHasNoneGetsAnother) {
  EXPECT_EQ(choose_home_cpus({{0, 5}, {1, 5}, {2, 4}, {3, -1}}, {4, 5, 6, 7}),
            (CpusOfRanks{{0, 5}, {1, 6}, {2, 4}, {3, 7}}));
}

}  // namespace
}  // namespace ferry::agent
