#include "rank/engine/home_cpu.h"

#include <gtest/gtest.h>
#include <sched.h>

namespace ferry::rank {
namespace {

TEST(HomeCpu, LeavesTheAffinityAsItWasAndIsForgottenIfThatExcludesIt) {
  cpu_set_t before{};
  sched_getaffinity(0, sizeof before, &before);
  for (std::uint64_t cpu = 0; cpu <= CPU_SETSIZE; ++cpu) {
    replay_control.home_cpu = cpu;
    return_to_home_cpu();
    cpu_set_t after{};
    sched_getaffinity(0, sizeof after, &after);
    EXPECT_TRUE(CPU_EQUAL(&before, &after));
    EXPECT_EQ(has_home_cpu(), CPU_ISSET(cpu, &before));
  }
}

}  // namespace
}  // namespace ferry::rank
