// NUMA policies follow the process's CPUs. tests/lab has the cases that need two real nodes.
#include <linux/mempolicy.h>

#include "image/numa/policy.h"
#include "unit/image/memory_scripts.h"

namespace ferry::image {
namespace {

const Topology one_node{{0, 0}, {0}};
const Topology on_socket_0{{0, 0}, {0, 1}};
const Topology on_socket_1{{1, 1}, {1, 0}};
const Topology on_both_sockets{{0, 0, 1, 1}, {0, 1}};

// A question mark stands for a warning.
std::string moved(const NumaPolicy& policy, const Topology& from, const Topology& to) {
  const TranslatedPolicy translated = translate(policy, NodeMap(from, to));
  return describe(translated.policy) + (translated.is_equivalent ? "" : "?");
}

TEST(NumaPolicy, NearAndFarMemoryStayNearAndFar) {
  EXPECT_EQ(moved({MPOL_BIND, {1}}, on_both_sockets, on_both_sockets), "bind=1");
  EXPECT_EQ(moved({MPOL_BIND, {1}}, on_socket_1, on_socket_0), "bind=0");
  EXPECT_EQ(moved({MPOL_PREFERRED, {0}}, on_socket_1, on_socket_0), "preferred=1");
  EXPECT_EQ(moved({MPOL_PREFERRED, {0}}, one_node, on_socket_1), "preferred=1");
  EXPECT_EQ(moved({MPOL_BIND | MPOL_F_RELATIVE_NODES, {1}}, on_socket_1, on_socket_0), "bind=1");
}

TEST(NumaPolicy, HighBandwidthMemoryIsThatOfTheNewSocket) {
  EXPECT_EQ(moved({MPOL_BIND, {2}}, {{0}, {0, 2, 1, 3}}, {{1}, {1, 3, 0, 2}}), "bind=3");
}

TEST(NumaPolicy, AllNodesStayAllNodes) {
  EXPECT_EQ(moved({MPOL_INTERLEAVE, {0}}, one_node, on_socket_0), "interleave=0,1");
  EXPECT_EQ(moved({MPOL_INTERLEAVE, {0, 1}}, on_socket_1, on_socket_0), "interleave=0,1");
}

TEST(NumaPolicy, MissingNodesAreWarnedOf) {
  EXPECT_EQ(moved({MPOL_INTERLEAVE, {0, 1}}, on_socket_0, one_node), "interleave=0?");
  EXPECT_EQ(moved({MPOL_BIND, {1}}, on_socket_1, one_node), "bind=0?");
  EXPECT_EQ(moved({MPOL_BIND, {1}}, on_socket_0, one_node), "default?");
  EXPECT_EQ(moved({MPOL_BIND, {0}}, on_socket_0, Topology()), "default?");
}

TEST(NumaPolicy, ARankThatHasSetOneNeedsEveryNodeThatItKnows) {
  const NodeMap to_fewer(on_socket_0, one_node);
  const Result<> refused = check_nodes_remain({MPOL_BIND, {0}}, to_fewer, {});
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("--accept numa-nodes"));
  EXPECT_TRUE(check_nodes_remain({MPOL_BIND, {0}}, to_fewer, {{"numa-nodes"}}));
  EXPECT_TRUE(check_nodes_remain({}, to_fewer, {}));
  EXPECT_TRUE(check_nodes_remain({MPOL_LOCAL, {}}, to_fewer, {}));
  EXPECT_TRUE(check_nodes_remain({MPOL_BIND | MPOL_F_RELATIVE_NODES, {1}}, to_fewer, {}));
  EXPECT_TRUE(check_nodes_remain({MPOL_BIND, {1}}, NodeMap(on_socket_1, on_socket_0), {}));
  EXPECT_TRUE(check_nodes_remain({MPOL_BIND, {0}}, NodeMap(one_node, on_socket_0), {}));
}

class NumaPolicies : public testing::TestWithParam<Copy> {};
INSTANTIATE_TEST_SUITE_P(Copies, NumaPolicies, all_copies, testing::PrintToStringParamName());

TEST_P(NumaPolicies, OfThreadsAndRangesAreKept) {
  if (!kernel_has_numa_policies()) GTEST_SKIP() << "the kernel has no policies";
  Hosted hosted = memory_script(R"(
BIND, INTERLEAVE, LOCAL, STATIC = 2, 3, 4, 1 << 15
nodes = ctypes.create_string_buffer(128); call('get_mempolicy', 0, nodes, 1024, 0, 4)
def policy(at=0):
    mode, found = ctypes.c_int(), ctypes.create_string_buffer(128)
    call('get_mempolicy', ctypes.byref(mode), found, 1024, at, 2 if at else 0)
    return mode.value, found.raw == nodes.raw
allocate(BASE, 30 * M); fill(BASE, 30 * M)
call('mbind', BASE, 10 * M, BIND | STATIC, nodes, 1025, 0)
call('mbind', BASE + 20 * M, 10 * M, INTERLEAVE, nodes, 1025, 0)
call('set_mempolicy', INTERLEAVE, nodes, 1025)
def other():
    call('set_mempolicy', LOCAL, 0, 0); ready(); input(); print(policy()[0] == LOCAL)
thread = threading.Thread(target=other); thread.start(); thread.join()
print(policy(), [policy(BASE + at * M) for at in (0, 10, 20)], holds(BASE, 30 * M))
)");
  EXPECT_EQ(move(hosted, GetParam()), "");
  EXPECT_EQ(finish(hosted), "True\n(3, True) [(32770, True), (0, False), (3, True)] True\n");
}

}  // namespace
}  // namespace ferry::image
