#include "cli/keep/roles_plan.h"

#include <gmock/gmock.h>

namespace ferry::cli {
namespace {

using testing::ElementsAre;

scheduler::Roster roster_with(const std::string& rows) {
  return scheduler::parse_roster("7|RUNNING|n0|100|NONE|N/A|None|a|b|\n" + rows, "7");
}

constexpr const char* holder_row = "8|RUNNING|n1|101|9000000000|N/A|None|ferry-7-n1|\n";

TEST(RolesPlan, ARoleWithoutAMachineGetsOneUnlessTheScriptsAllocationHasIt) {
  const scheduler::Roster roster = roster_with("9|RUNNING|n5|101|NONE|N/A|None|ferry-77-n1|\n");
  EXPECT_TRUE(plan_role(roster, "n1", {}, true).requests);
  EXPECT_FALSE(plan_role(roster, "n0", {}, true).requests);
}

TEST(RolesPlan, FilesAreCarriedOnceOneSuccessorRuns) {
  EXPECT_TRUE(plan_role(roster_with(holder_row), "n1", {"8"}, true).requests);
  const std::string waiting =
      std::string(holder_row) + "9|PENDING||N/A|N/A|N/A|Resources|ferry-7-n1|\n";
  const RolePlan early = plan_role(roster_with(waiting), "n1", {"8"}, true);
  EXPECT_FALSE(early.requests || early.carries);
  const scheduler::Roster both =
      roster_with(waiting + "10|RUNNING|n2|200|NONE|N/A|None|ferry-7-n1|\n");
  const RolePlan late = plan_role(both, "n1", {"8"}, false);
  EXPECT_TRUE(late.carries && late.holder->node == "n1" && late.successor->node == "n2");
  EXPECT_THAT(late.needless, ElementsAre("9"));
}

TEST(RolesPlan, ASuccessorThatAJobMayUseIsNeverEnded) {
  const scheduler::Roster roster =
      roster_with(std::string(holder_row) + "9|RUNNING|n2|200|NONE|N/A|None|ferry-7-n1|\n");
  EXPECT_TRUE(plan_role(roster, "n1", {}, false).needless.empty());
  EXPECT_TRUE(plan_role(roster, "n1", {"8", "9"}, false).needless.empty());
  EXPECT_THAT(plan_role(roster, "n1", {}, true).needless, ElementsAre("9"));
}

TEST(RolesPlan, OfTwoAllocationsOnOneNodeTheLaterDoesNotCount) {
  const scheduler::Roster roster =
      roster_with("5|RUNNING|n1|150|NONE|N/A|None|ferry-7-n2|\n" + std::string(holder_row));
  EXPECT_THAT(roster.doubles, ElementsAre("5"));
  EXPECT_TRUE(plan_role(roster, "n2", {}, true).requests);
}

TEST(RolesPlan, AWarningLeavesHalfOfAShortTimeToTheSuccessor) {
  const Instant now = Clock::now();
  EXPECT_EQ(time_to_warn(now, now + 30s, 90s), now + 15s);
  EXPECT_EQ(time_to_warn(now, now + 1800s, 90s), now + 1710s);
}

TEST(Standstill, OnlyTimeWithoutAMoveCountsAndACopyEndsIt) {
  using enum DrainPace;
  Standstill standstill;
  Instant now{};
  for (const DrainPace pace : {unknown, stands_still, unknown, unknown, stands_still, stands_still})
    standstill.note(pace, now += 6s);
  EXPECT_FALSE(standstill.shows_refusal(40s));
  standstill.note(stands_still, now += 6s);
  EXPECT_TRUE(standstill.shows_refusal(40s));
  standstill.note(copies, now + 1s);
  EXPECT_FALSE(standstill.shows_refusal(40s));
}

TEST(StuckRanks, ADrainThatFailsSinceItsRunHasEndedIsNoRefusal) {
  EXPECT_TRUE(are_ranks_stuck({1}, 1, false));
  EXPECT_TRUE(are_ranks_stuck({1}, std::nullopt, true));
  EXPECT_FALSE(are_ranks_stuck({}, 1, true));
  EXPECT_FALSE(are_ranks_stuck({2}, 1, false));
}

TEST(NextWarning, RanksThatCannotLeaveGetWhatSlurmWouldSend) {
  using enum Warned;
  const Instant start{};
  EndOfHolder end{start, start + 40s, true, true, false};
  const scheduler::Warning own{"USR1", false, 30s};
  EXPECT_EQ(next_warning(end, own, not_yet, start + 39s), not_yet);
  end.is_refused = true;
  EXPECT_EQ(next_warning(end, own, not_yet, start + 19s), not_yet);
  EXPECT_EQ(next_warning(end, own, not_yet, start + 20s), as_asked);
  EXPECT_EQ(next_warning(end, own, as_asked, start + 29s), as_asked);
  EXPECT_EQ(next_warning(end, own, as_asked, start + 30s), with_sigterm);
  EXPECT_EQ(next_warning(end, {}, not_yet, start + 20s), with_sigterm);
  end.is_preempted = false;
  EXPECT_EQ(next_warning(end, {}, not_yet, start + 39s), not_yet);
}

}  // namespace
}  // namespace ferry::cli
