#include <gmock/gmock.h>

#include "scheduler/cluster.h"
#include "scheduler/granted_nodes.h"

namespace ferry::scheduler {
namespace {

TEST(NodeState, FlagsThatOnlyDelayAJobLeaveItInService) {
  for (const char* text : {"idle", "idle+reserved", "idle+blocked", "mixed+planned",
                           "allocated+completing", "IDLE+CLOUD+POWERED_DOWN"})
    EXPECT_TRUE(parse_state(text).in_service) << text;
  for (const char* text :
       {"", "down", "future", "idle+drain", "mixed+fail", "idle+maintenance+reserved",
        "idle+not_responding", "allocated+reboot_requested"})
    EXPECT_FALSE(parse_state(text).in_service) << text;
}

TEST(NodeState, OneFlagHidesNoOther) {
  const NodeState state = parse_state("down+drain+reboot_requested");
  EXPECT_TRUE(state.is_down && state.is_draining && state.awaits_reboot);
  EXPECT_FALSE(state.is_failing);
  EXPECT_FALSE(parse_state("idle+powered_down").is_down);
}

TEST(FluxResources, GiveEachHostItsCores) {
  const auto shares = parse_flux_resources(R"({"execution": {"nodelist": ["b[08-09]", "a"],
      "R_lite": [{"rank": "2,10", "children": {"core": "0-2,5", "gpu": "0"}},
                 {"rank": "3", "children": {"core": "7"}}]}})");
  EXPECT_EQ(shares.value(), (Shares{{"b08", 4}, {"b09", 1}, {"a", 4}}));
}

TEST(FluxResources, AreRefusedIfIncomplete) {
  for (const char* text : {"", "{}", R"({"execution": {"nodelist": ["a"], "R_lite": []}})"})
    EXPECT_FALSE(parse_flux_resources(text)) << text;
}

TEST(Question, AFailureIsNoEmptyAnswer) {
  const auto size_of = [](const char* program) {
    return ask(read_as<std::size_t>(output_of({program}), std::ranges::size));
  };
  EXPECT_EQ(size_of("true").value(), 0U);
  ASSERT_FALSE(size_of("false"));
  EXPECT_FALSE(lacks_commands(size_of("false").error()));
  EXPECT_TRUE(lacks_commands(size_of("/nonexistent").error()));
}

}  // namespace
}  // namespace ferry::scheduler
