#include "protocol/drain/spare_trial.h"

#include <gmock/gmock.h>

namespace ferry::protocol::drain {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// 100 MB go to node 1, and nodes 2 to 4 are the candidates.
class Trial : public testing::Test {
 protected:
  void advance() {
    trial.advance(input, now);
    for (const SpareTrial::Action& action : trial.take_actions()) {
      if (const auto* probe = std::get_if<ProbePath>(&action)) probed.push_back(probe->node);
      if (const auto* bad = std::get_if<AvoidNode>(&action)) avoided.insert(bad->node);
      if (const auto* bad = std::get_if<LeaveNode>(&action)) left.push_back(bad->node);
    }
  }

  // In MB/s; 0 for a probe that fails.
  void answer(const std::map<NodeId, double>& rates) {
    for (const auto& [node, rate] : rates)
      trial.on_probe(
          node, rate > 0 ? std::optional(PathRate{1e6 * rate, is_network_bound}) : std::nullopt);
    advance();
  }

  void pass(Duration time) {
    now += time;
    advance();
  }

  SpareTrial trial;
  SpareTrial::Input input{.loads = {{1, {100'000'000}}}, .candidates = {2, 3, 4}};
  bool is_network_bound = true;
  Instant now{1h};
  std::vector<NodeId> probed;
  std::set<NodeId> avoided;
  std::vector<NodeId> left;
};

TEST_F(Trial, AFastDestinationTakesOneProbe) {
  advance();
  EXPECT_TRUE(trial.is_under_way());
  answer({{1, 1000}});
  pass(1min);
  EXPECT_FALSE(trial.is_under_way());
  EXPECT_THAT(probed, ElementsAre(1));
  EXPECT_DOUBLE_EQ(trial.rate_for(input.loads).value_or(0), 1e9);
}

TEST_F(Trial, WithoutAChoiceOnlyADeadlineNeedsAProbe) {
  input.candidates.clear();
  advance();
  EXPECT_THAT(probed, IsEmpty());
  input.has_deadline = true;
  advance();
  answer({{1, 1}});
  EXPECT_THAT(probed, ElementsAre(1));
  EXPECT_FALSE(trial.is_under_way());
}

TEST_F(Trial, LeavesASlowDestinationAndAvoidsTheBadCandidates) {
  advance();
  answer({{1, 1}});
  EXPECT_THAT(probed, ElementsAre(1, 1, 2, 3, 4));
  answer({{1, 1}, {2, 1}, {3, 0}, {4, 100}});
  answer({{1, 1}});
  EXPECT_THAT(left, ElementsAre(1));
  EXPECT_THAT(avoided, UnorderedElementsAre(1, 2, 3));
}

TEST_F(Trial, AvoidsNoCandidateThatMayOnlyHaveLostItsShareOfTheLink) {
  advance();
  answer({{1, 1}});
  answer({{1, 1}, {2, 0.7}, {4, 10}});
  pass(500ms);
  answer({{1, 1}});
  EXPECT_THAT(left, ElementsAre(1));
  EXPECT_THAT(avoided, ElementsAre(1));
}

TEST_F(Trial, ASlowSourceBlamesNobody) {
  advance();
  answer({{1, 12}});
  answer({{1, 1}, {2, 9}, {3, 1}, {4, 1}});
  EXPECT_THAT(avoided, IsEmpty());
  EXPECT_FALSE(trial.is_under_way());
}

TEST_F(Trial, CandidatesThatAreAsSlowAreNoBetter) {
  advance();
  answer({{1, 10}});
  answer({{1, 10}, {2, 12}, {3, 12}, {4, 12}});
  EXPECT_THAT(left, IsEmpty());
}

TEST_F(Trial, AnEndThatLacksCpusCountsOnlyIfMuchIsAtStake) {
  is_network_bound = false;
  advance();
  answer({{1, 10}});
  EXPECT_FALSE(trial.is_under_way());
  input.loads = {{5, {1'000'000'000}}};
  advance();
  answer({{5, 10}});
  answer({{5, 10}, {2, 500}, {3, 500}, {4, 500}});
  answer({{5, 10}});
  EXPECT_THAT(left, ElementsAre(5));
}

TEST_F(Trial, OneBadProbeDoesNotCondemn) {
  advance();
  answer({{1, 1}});
  answer({{1, 90}, {2, 100}, {3, 100}, {4, 100}});
  EXPECT_THAT(left, IsEmpty());
}

TEST_F(Trial, TheProbesOfOtherDrainsDoNotCondemn) {
  advance();
  answer({{1, 1.1}});
  answer({{1, 1.7}, {2, 4.4}, {3, 4.2}, {4, 2.1}});
  answer({{1, 11}});
  EXPECT_THAT(left, IsEmpty());
  EXPECT_THAT(avoided, IsEmpty());
  EXPECT_FALSE(trial.is_under_way());
}

TEST_F(Trial, ComparesNothingIfThePathFillsTheSourcesLink) {
  input.link_limit = 12e6;
  advance();
  answer({{1, 10}});
  EXPECT_THAT(probed, ElementsAre(1));
}

TEST_F(Trial, ComparesNothingIfThereIsNoTime) {
  input.may_compare = false;
  advance();
  answer({{1, 1}});
  EXPECT_FALSE(trial.is_under_way());
}

TEST_F(Trial, ASilentDestinationIsLeftToItsMovesWhileTheCandidatesAreTried) {
  input.loads[1] = {1000, true};
  advance();
  EXPECT_THAT(probed, IsEmpty());
  pass(500ms);
  answer({{2, 0}, {3, 0}, {4, 100}});
  pass(500ms);
  EXPECT_THAT(avoided, UnorderedElementsAre(2, 3));
  EXPECT_THAT(left, IsEmpty());
}

TEST_F(Trial, ADeadlineDoesNotWaitForASilentDestination) {
  input.has_deadline = true;
  input.loads[1].is_silent = true;
  advance();
  pass(500ms);
  answer({{4, 100}});
  pass(500ms);
  EXPECT_THAT(left, ElementsAre(1));
  EXPECT_THAT(avoided, UnorderedElementsAre(1, 2, 3));
}

TEST_F(Trial, HoldsTheMovesForTwoRoundsAtMostAndTriesNoNodeTwice) {
  input.has_deadline = true;
  advance();
  pass(500ms);
  pass(500ms);
  EXPECT_FALSE(trial.is_under_way());
  EXPECT_EQ(trial.rate_for(input.loads), std::nullopt);
  answer({{1, 0}});
  EXPECT_FALSE(trial.is_under_way());
  EXPECT_THAT(left, IsEmpty());
}

TEST_F(Trial, TheSlowestOfSeveralDestinationsSetsTheRate) {
  input.loads[2] = input.loads[1];
  advance();
  answer({{1, 1000}, {2, 100}});
  EXPECT_DOUBLE_EQ(trial.rate_for(input.loads).value_or(0), 200e6);
}

}  // namespace
}  // namespace ferry::protocol::drain
