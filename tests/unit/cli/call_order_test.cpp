#include "cli/call_order.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

namespace ferry::cli {
namespace {

std::vector<NodeId> numbers(NodeId count) {
  std::vector<NodeId> nodes(count);
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

// All other nodes are off.
int steps_to_reach(NodeId live, NodeId count) {
  CallOrder order(numbers(count));
  std::set<NodeId> calls;
  int steps = 0;
  for (; !calls.contains(live) && steps < 1000; ++steps) {
    const CallOrder::Step step = order.take_step();
    for (const NodeId node : step.dropped) calls.erase(node);
    calls.insert(step.called.begin(), step.called.end());
    EXPECT_LE(calls.size(), CallOrder::calls_max);
  }
  return steps;
}

TEST(CallOrder, ReachesAnyOneOfAThousandNodesInFewSteps) {
  for (NodeId live = 0; live < 1000; ++live) ASSERT_LE(steps_to_reach(live, 1000), 17) << live;
  EXPECT_EQ(steps_to_reach(0, 1000), 1);
  EXPECT_EQ(steps_to_reach(999, 1000), 4);
}

TEST(CallOrder, NeverDropsACallThatHasConnected) {
  CallOrder order(numbers(1000));
  for (int steps = 0; steps < 20; ++steps) {
    const CallOrder::Step step = order.take_step();
    EXPECT_THAT(step.dropped, testing::IsEmpty());
    for (const NodeId node : step.called) order.on_connected(node);
  }
}

TEST(CallOrder, CallsFewNodesOfAJobThatIsSlowOrHasManyClosedPorts) {
  CallOrder slow(numbers(1000));
  std::size_t calls = 0;
  for (int steps = 0; steps < 10; ++steps) {
    for (const NodeId node : slow.take_step().called) slow.on_connected(node), ++calls;
  }
  EXPECT_EQ(calls, 16);
  CallOrder refused(numbers(1000));
  for (auto called = refused.take_step().called; !called.empty();
       called = refused.fill_up().called) {
    ASSERT_EQ(called.size(), 1);
    refused.on_ended(called.front());
  }
}

TEST(CallOrder, GivesEveryNodeOneCallWithFullPatience) {
  for (const NodeId count : {0, 1, 4, 5, 6, 128, 129, 260, 1000}) {
    CallOrder order(numbers(count));
    std::set<NodeId> calls;
    std::vector<NodeId> timed_out;
    for (int steps = 1; !order.is_over(); ++steps) {
      const CallOrder::Step step = order.take_step();
      for (const NodeId node : step.dropped) calls.erase(node);
      calls.insert(step.called.begin(), step.called.end());
      if (steps % 100 != 0) continue;
      for (const NodeId node : std::exchange(calls, {}))
        order.on_ended(timed_out.emplace_back(node));
    }
    std::ranges::sort(timed_out);
    EXPECT_EQ(timed_out, numbers(count));
  }
}

}  // namespace
}  // namespace ferry::cli
