#include <gtest/gtest.h>

#include "agent/hosting/cpu_places.h"
#include "cli/launch/rank_file.h"

namespace ferry::cli {
namespace {

// On a node with two sockets of four cores.
std::vector<int> cpus_of(const std::string& slot) {
  agent::CpuTopology node(8);
  for (int cpu = 0; cpu < 8; ++cpu) {
    const int socket = cpu / 4 * 4;
    node[cpu] = {{cpu, cpu, cpu, socket, socket, socket, 0}};
  }
  const protocol::Binding binding{
      .kind = protocol::Binding::Kind::core_lists,
      .lists = {parse_rank_file("rank 0=n0 slot=" + slot).value().front().cores}};
  return agent::find_cpu_places(binding, node, 1).at(0).bound;
}

TEST(RankFileCpus, SpanSockets) {
  EXPECT_EQ(cpus_of("0:0,1:1"), (std::vector{0, 5}));
  EXPECT_EQ(cpus_of("0:0,2;S1:C2-3"), (std::vector{0, 2, 6, 7}));
  EXPECT_EQ(cpus_of("1:1,1:*"), (std::vector{4, 5, 6, 7}));
}

TEST(RankFileCpus, AreAnyForAStarOrAMissingSocket) {
  EXPECT_TRUE(cpus_of("*").empty());
  EXPECT_TRUE(cpus_of("0:0,2:0").empty());
}

}  // namespace
}  // namespace ferry::cli
