#include "protocol/drain/move_group.h"

#include <gmock/gmock.h>

namespace ferry::protocol::drain {
namespace {

using enum MoveGroup::Step;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Ranks 0 and 1 have flushed, and rank 2 has not.
class Group : public testing::Test {
 protected:
  Group() {
    for (const Rank rank : {0, 1, 2}) group.add(rank);
    for (const Rank rank : {0, 1}) group.advance(rank, flushing);
  }

  MoveGroup group;
};

TEST_F(Group, MovesWaitForEachOtherOnlyIfOneBringsFiles) {
  group.set_brings_no_files(1);
  EXPECT_THAT(group.companions_of(0), ElementsAre(1));
  EXPECT_THAT(group.companions_of(1), ElementsAre(0));
  group.set_brings_no_files(0);
  EXPECT_THAT(group.companions_of(1), IsEmpty());
}

TEST_F(Group, RanksWithoutATwinStopLast) {
  group.set_has_twin(0, true);
  group.set_has_twin(2, true);
  EXPECT_TRUE(group.may_stop(0));
  EXPECT_FALSE(group.may_stop(1));
  group.advance(0, stopped);
  EXPECT_TRUE(group.may_stop(1));
}

TEST_F(Group, AFailureEndsTheWaitAndAbortsNobodyElse) {
  EXPECT_FALSE(group.have_reached({1}, ready));
  group.fail(1, "no room");
  EXPECT_TRUE(group.have_reached({1}, ready));
  EXPECT_EQ(group.reason_to_abort(0), "");
}

TEST_F(Group, InseparableRanksStopTogetherAndFailTogether) {
  group.make_inseparable(0);
  group.make_inseparable(2);
  group.advance(0, stopped);
  EXPECT_FALSE(group.may_capture(0));
  EXPECT_TRUE(group.may_capture(1));
  EXPECT_THAT(group.companions_of(0), ElementsAre(1, 2));
  group.advance(2, stopped);
  EXPECT_TRUE(group.may_capture(0));
  group.fail(2, "no room");
  EXPECT_THAT(group.reason_to_abort(0), HasSubstr("rank 2, which stays: no room"));
  EXPECT_EQ(group.reason_to_abort(1), "");
}

}  // namespace
}  // namespace ferry::protocol::drain
