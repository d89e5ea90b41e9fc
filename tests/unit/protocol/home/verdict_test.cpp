#include "protocol/home/verdict.h"

#include <gmock/gmock.h>

namespace ferry::protocol::home {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using Kind = Outcome::Kind;

Verdict judge_one(Kind kind, Summary summary = {}) {
  return judge(
      {{"n2", {}, {{kind, 1, "n0", "the disk is full", {"/tmp/copy"}, std::move(summary)}}}}, {},
      Detail::surprises);
}

Summary with_conflict(bool is_other_in_place) {
  return {.conflicts = {{Conflict::Kind::job_beside, "/tmp/a", "/tmp/a.ferry-1"}},
          .conflict_count = 1,
          .has_other_in_place = is_other_in_place};
}

TEST(HomeVerdict, SaysNothingOfAnOrdinaryReturn) {
  const Verdict verdict = judge_one(Kind::returned, {.written = 3});
  EXPECT_THAT(verdict.lines, ElementsAre());
  EXPECT_EQ(exit_status_after(verdict, 0), 0);
}

TEST(HomeVerdict, AStoreThatStaysGives125UnlessTheJobHasFailed) {
  for (const Kind kind : {Kind::waiting, Kind::failed}) {
    const Verdict verdict = judge_one(kind);
    EXPECT_THAT(verdict.lines,
                ElementsAre(AllOf(HasSubstr("the disk is full"), HasSubstr("n2"),
                                  HasSubstr("/tmp/copy"), HasSubstr("ferry recover"))));
    EXPECT_EQ(exit_status_after(verdict, 0), 125);
    EXPECT_EQ(exit_status_after(verdict, 7), 7);
  }
}

TEST(HomeVerdict, AHolderThatCannotBeAskedGives125) {
  const Verdict verdict = judge({{"n2", "no route"}}, {}, Detail::surprises);
  EXPECT_FALSE(verdict.is_complete);
  EXPECT_EQ(exit_status_after(verdict, 0), 125);
}

TEST(HomeVerdict, NamesTheNodeAndThePathsIfTheFirstNodeIsGone) {
  const Verdict verdict = judge_one(Kind::settled, {.paths = {"/tmp/run"}, .path_count = 3});
  EXPECT_THAT(verdict.lines, ElementsAre(AllOf(HasSubstr("n0 is gone"), HasSubstr("on n2"),
                                               HasSubstr("/tmp/run and 2 more"))));
  EXPECT_TRUE(verdict.is_good());
}

TEST(HomeVerdict, AConflictGives125OnlyIfTheFirstNodeKeepsAVersionThatIsNotTheJobs) {
  const Verdict newer = judge_one(Kind::returned, with_conflict(false));
  EXPECT_THAT(newer.lines, ElementsAre(HasSubstr("/tmp/a.ferry-1")));
  EXPECT_EQ(exit_status_after(newer, 0), 0);
  const Verdict older = judge_one(Kind::returned, with_conflict(true));
  EXPECT_TRUE(older.is_complete);
  EXPECT_EQ(exit_status_after(older, 0), 125);
  EXPECT_TRUE(judge_one(Kind::settled, with_conflict(true)).is_good());
}

}  // namespace
}  // namespace ferry::protocol::home
