#include "protocol/drain/handover.h"

#include <gtest/gtest.h>

namespace ferry::protocol::drain {
namespace {

TEST(Handover, DoesNotRetireWithAnyDutyLeft) {
  for (const Duties& duties :
       {Duties{.leaving = 0}, Duties{.arrivals = {{0, "n1", MovePhase::commit}}},
        Duties{.discards_an_arrival = true}, Duties{.witnesses_a_vote = true},
        Duties{.close_to_job_exit = true}, Duties{.exited = {RankReport{}}}}) {
    const Handover::Decision decision = Handover().advance(duties);
    EXPECT_FALSE(decision.retire);
    EXPECT_NE(decision.waiting_for, "");
  }
  EXPECT_TRUE(Handover().advance({.arrivals = {{0, "n1", MovePhase::copy}}}).retire);
}

TEST(Handover, RetiresOnceAndEndsWhenItHasLeftTheTree) {
  Handover handover;
  EXPECT_TRUE(handover.advance({}).retire);
  EXPECT_FALSE(handover.advance({}).retire);
  EXPECT_NE(handover.advance({}).waiting_for, "");
  handover.on_left_tree();
  EXPECT_EQ(handover.advance({}).waiting_for, "");
}

TEST(Handover, HandsOverAnExitedRankBeforeItFailsForItsFiles) {
  Handover handover;
  EXPECT_FALSE(handover.advance({.syncing_files = true}).retire);
  const auto first = handover.advance({.exited = {RankReport{}}, .files_failure = "only copy"});
  EXPECT_TRUE(first.send && first.failure.empty());
  const auto second = handover.advance({.files_failure = "only copy"});
  EXPECT_TRUE(!second.retire && second.failure == "only copy");
  EXPECT_TRUE(handover.advance({}).retire);
}

TEST(Handover, StartsAnewAfterItIsUndone) {
  Handover handover;
  EXPECT_FALSE(handover.undo());
  handover.advance({});
  EXPECT_TRUE(handover.undo());
  handover.on_left_tree();
  EXPECT_TRUE(handover.advance({}).retire);
}

TEST(Handover, OffersAnExitedRankToOneBusyOpenNodeAfterAnother) {
  const NodeView busy{{.ranks = {RankSpan{}}}, true};
  std::vector nodes{busy, busy, NodeView{{}, true}, busy, busy, busy};
  nodes[3].in_touch = false;
  nodes[4].report.cordon = Cordon::draining;
  Handover handover;
  for (const NodeId expected : {1, 5, 1}) {
    const auto send = handover.advance({.exited = {{.rank = 7}}}).send.value();
    EXPECT_EQ(send.rank, 7U);
    EXPECT_EQ(choose_exited_rank_host(nodes, 0, send.attempt), expected);
    EXPECT_FALSE(handover.advance({.exited = {{.rank = 7}}, .sending_exited_rank = true}).send);
  }
}

TEST(Handover, KnowsWhenOnlyAPersonCanOpenAHostForAnExitedRank) {
  const NodeView closed{{.cordon = Cordon::draining, .ranks = {RankSpan{}}}, true};
  const NodeView spare{{}, true};
  EXPECT_TRUE(are_all_hosts_closed(std::vector{closed, spare}));
  EXPECT_FALSE(are_all_hosts_closed(std::vector{spare}));
  std::vector others(3, closed);
  others[0].report.cordon = Cordon::open;
  others[1].report.drain_under_way = true;
  others[2].in_touch = false;
  for (const NodeView& other : others)
    EXPECT_FALSE(are_all_hosts_closed(std::vector{closed, other}));
}

}  // namespace
}  // namespace ferry::protocol::drain
