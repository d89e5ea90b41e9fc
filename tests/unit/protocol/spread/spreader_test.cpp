#include "protocol/spread/spreader.h"

#include <gmock/gmock.h>

#include <list>

#include "base/timeouts/rejoin.h"

namespace ferry::protocol::spread {
namespace {

// Nodes 0 to 2 started with two ranks each, and nodes 3 and 4 as spares. Node 1 has taken in the
// ranks of node 0, and the other nodes are away.
struct SpreaderTest : testing::Test {
  SpreaderTest() {
    for (NodeId id = 0; id < 5; ++id)
      nodes.push_back({{.node = id, .incarnation = id + 1, .free_slots = 6}, id == 1 || id == 2});
    nodes[2].report.ranks = {{4}, {5}};
  }

  // Returns the first move that is ordered in that time.
  std::optional<Spreader::Move> run_for(Duration time) {
    for (const Instant end = now + time; now < end; now += 1s) {
      spreader.check(node, now);
      if (spreader.take_actions().empty()) continue;
      ++views;
      spreader.on_cluster_view(nodes, node, now);
      for (const auto& action : spreader.take_actions()) return std::get<Spreader::Move>(action);
    }
    return std::nullopt;
  }

  void rejoin(NodeId id) {
    nodes[id].in_touch = true;
    nodes[id].report.incarnation += 10;
    ++node.openings;
  }

  JobSpec spec{.nodes = std::vector(5, NodeSpec{.slots = 6}), .first_nodes = {0, 0, 1, 1, 2, 2}};
  Spreader spreader{spec, 1};
  NodeState node{.running = {{0}, {1}, {2}, {3}}, .is_idle = true};
  std::vector<NodeView> nodes;
  Instant now;
  int views = 0;
};

constexpr Duration long_enough = timeouts::spread_delay + 1s;

TEST_F(SpreaderTest, AsksRarelyWhileThereIsNoRoomAndMovesTheGuestsSoonAfterAReturn) {
  EXPECT_FALSE(run_for(1h));
  EXPECT_LT(views, 70);
  rejoin(3);
  EXPECT_FALSE(run_for(timeouts::spread_delay));
  const auto move = run_for(1s);
  ASSERT_TRUE(move);
  EXPECT_EQ(move->ranks, (std::vector<Rank>{0, 1}));
  EXPECT_EQ(move->to, 3U);
}

TEST_F(SpreaderTest, SendsNothingUnlessItIsCrowdedAndIdleAndHasAGroupThatMayGo) {
  rejoin(3);
  for (const NodeState& state : {NodeState{{{0}, {1}}, true}, NodeState{node.running, false},
                                 NodeState{{{0}, {1, true}, {2}, {3}}, true}}) {
    node = state;
    EXPECT_FALSE(run_for(1min));
  }
  EXPECT_EQ(views, 0);
}

TEST_F(SpreaderTest, NeverPartsAGroupNorCrowdsAnotherNodeAsMuch) {
  rejoin(3);
  nodes[3].report.moves = {{4, 2, 3}, {5, 2, 3}};
  rejoin(4);
  nodes[4].report.free_slots = 1;
  rejoin(0);
  nodes[0].report.cordon = Cordon::drained;
  EXPECT_FALSE(run_for(10min));
}

TEST_F(SpreaderTest, EvensOutByWholeGroupsWhereNoNodeIsBelowItsShare) {
  node.running = {{0}, {1}, {2}, {3}, {4}, {5}};
  nodes[2].report.ranks = {{6}, {7}, {8}};
  rejoin(3);
  nodes[3].report.ranks = {{9}, {10}};
  const Spreader::Move move = run_for(long_enough).value();
  EXPECT_EQ(move.ranks, (std::vector<Rank>{0, 1}));
  EXPECT_EQ(move.to, 3U);
}

TEST_F(SpreaderTest, MovesOneRankIfTheRanksAreIndependent) {
  EXPECT_FALSE(run_for(10min));
  spec.independent_ranks = true;
  EXPECT_EQ(run_for(10min).value().ranks, std::vector<Rank>{1});
}

TEST_F(SpreaderTest, TakesNoPartOfAGroupAwayFromTheDisksThatItSharesWithTheRest) {
  node.running = {{0}, {2}, {3}};
  nodes[1].report.disks = nodes[2].report.disks = {.kernel = 1};
  nodes[2].report.ranks = {{1}, {4}, {5}};
  rejoin(3);
  EXPECT_FALSE(run_for(10min));
  nodes[3].report.disks = {.kernel = 1};
  EXPECT_EQ(run_for(10min).value().to, 3U);
}

TEST_F(SpreaderTest, JoinsTheRestOfTheGroupBeforeItTakesASpare) {
  node.running = {{0}, {2}, {3}};
  rejoin(0);
  rejoin(4);
  nodes[4].report.ranks = {{1}};
  EXPECT_EQ(run_for(long_enough).value().to, 4U);
}

TEST_F(SpreaderTest, LeavesTheRoomToADrain) {
  rejoin(3);
  nodes[2].report.drain_under_way = true;
  EXPECT_FALSE(run_for(10min));
}

TEST_F(SpreaderTest, TriesANodeThatRefusesEverMoreRarelyUntilItHasANewAgent) {
  rejoin(3);
  int attempts = 0;
  for (const Instant end = now + 4h; run_for(end - now); ++attempts)
    spreader.on_move_ended(false, now);
  EXPECT_GT(attempts, 5);
  EXPECT_LT(attempts, 12);
  rejoin(3);
  EXPECT_TRUE(run_for(long_enough));
}

// Nodes 0 to 11 have each taken in the rank of one of nodes 12 to 23, which are away. Nodes 24 and
// up are empty.
struct AfterAStorm : testing::Test {
  static constexpr NodeId crowded = 12;

  // The second and the destination of each crowded node's first move.
  std::map<NodeId, std::pair<int, NodeId>> spread_over(NodeId empty, int seconds) {
    std::vector<NodeView> nodes;
    for (NodeId id = 0; id < 2 * crowded + empty; ++id) {
      spec.nodes.push_back({.name = std::to_string(id), .slots = 4, .role = role_of(id)});
      if (id < 2 * crowded) spec.first_nodes.push_back(id);
      nodes.push_back({{.node = id, .incarnation = 1, .free_slots = 2}, id / crowded != 1});
      if (id < crowded) nodes.back().report.ranks = {{id}, {id + crowded}};
    }
    std::list<Spreader> spreaders;
    for (NodeId id = 0; id < crowded; ++id) spreaders.emplace_back(spec, id);
    std::map<NodeId, std::pair<int, NodeId>> moves;
    for (int second = 0; second <= seconds; ++second) {
      NodeId id = 0;
      for (auto spreader = spreaders.begin(); spreader != spreaders.end(); ++spreader, ++id) {
        const NodeState node{{{id}, {id + crowded}}, true};
        spreader->check(node, Instant() + second * 1s);
        if (spreader->take_actions().empty()) continue;
        spreader->on_cluster_view(nodes, node, Instant() + second * 1s);
        for (const auto& action : spreader->take_actions())
          moves[id] = {second, std::get<Spreader::Move>(action).to};
      }
    }
    return moves;
  }

  JobSpec spec;
  std::function<std::string(NodeId)> role_of = [](NodeId) { return ""; };
};

TEST_F(AfterAStorm, AllNodesMoveInTheSameSecondAndEachToAnotherSpare) {
  const auto moves = spread_over(crowded, 60);
  ASSERT_EQ(moves.size(), crowded);
  for (const auto& [node, move] : moves) EXPECT_EQ(move, std::pair(10, 2 * crowded + node));
}

TEST_F(AfterAStorm, EachGroupGetsTheMachineOfItsRole) {
  role_of = [](NodeId id) { return std::to_string(id < 2 * crowded ? id : 4 * crowded - 1 - id); };
  const auto moves = spread_over(crowded, 60);
  ASSERT_EQ(moves.size(), crowded);
  for (const auto& [node, move] : moves) EXPECT_EQ(move, std::pair(10, 3 * crowded - 1 - node));
}

TEST_F(AfterAStorm, GroupsForWhichNoSpareIsLeftLetTheOthersGoFirst) {
  EXPECT_THAT(spread_over(2, 19), testing::ElementsAre(testing::Key(0), testing::Key(1)));
}

}  // namespace
}  // namespace ferry::protocol::spread
