#include <gmock/gmock.h>

#include "base/timeouts/moves.h"
#include "protocol/placement/placer.h"

namespace ferry::protocol::placement {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

// The nodes share their disks, unless a test separates them.
class Placing : public testing::Test {
 protected:
  NodeId add_node(std::uint32_t free_slots, std::size_t ranks = 0, Cordon cordon = Cordon::open) {
    const NodeId id = nodes.size();
    NodeReport report{.node = id,
                      .cordon = cordon,
                      .free_slots = free_slots,
                      .free_memory_bytes = 1000,
                      .disks = {.kernel = has_own_disks ? id + 1 : 1},
                      .largest_group = static_cast<std::uint32_t>(ranks)};
    for (; ranks > 0; --ranks) {
      report.ranks.push_back({spec.rank_count()});
      spec.first_nodes.push_back(id);
    }
    spec.nodes.emplace_back();
    nodes.push_back({report, true});
    return id;
  }
  NodeId add_source(std::size_t ranks = 2) { return add_node(0, ranks, Cordon::draining); }

  Request drain_of(NodeId source, std::uint64_t rank_bytes = 100) const {
    Request request{.source = source, .ticket = {0, 1}, .groups = {{}}, .all_or_none = true};
    for (const RankReport& rank : nodes[source].report.ranks)
      request.groups[0].ranks.push_back({rank.rank, rank_bytes});
    return request;
  }

  // Beside all that has been asked before.
  std::vector<NodeId> ask(const Request& request) {
    answer = placer.answer(spec, request, nodes, now);
    std::vector<NodeId> destinations;
    for (const PlacedRank& each : answer.placed) destinations.push_back(each.destination);
    return destinations;
  }
  std::vector<NodeId> ask_afresh(const Request& request) {
    placer = {};
    return ask(request);
  }
  static auto lacks(Lack lack) {
    return testing::AllOf(testing::Not(IsEmpty()), Each(Field(&UnplacedRank::lack, lack)));
  }

  bool has_own_disks = false;
  JobSpec spec;
  std::vector<NodeView> nodes;
  Placer placer;
  Placement answer;
  Instant now;
};

TEST_F(Placing, KeepsRanksTogetherOnASpareThatHoldsThemAll) {
  add_source(), add_node(8, 1), add_node(1), add_node(2), add_node(2);
  EXPECT_THAT(ask(drain_of(0)), ElementsAre(3, 3));
  EXPECT_THAT(answer.alternatives, ElementsAre(4, 1));
}

TEST_F(Placing, PrefersASpareWithEqualSoftwareButNoCrowdedNode) {
  add_source(), add_node(8, 1), add_node(2), add_node(2);
  nodes[2].report.disks.software = 1;
  EXPECT_THAT(ask(drain_of(0)), ElementsAre(3, 3));
  EXPECT_THAT(answer.alternatives, ElementsAre(2, 1));
}

TEST_F(Placing, SpreadsRanksWhenNoNodeIsEmpty) {
  add_source(), add_node(8, 2), add_node(8, 2), add_node(8, 5);
  EXPECT_THAT(ask(drain_of(0)), ElementsAre(1, 2));
}

TEST_F(Placing, CountsSlotsAndMemoryAsItGoes) {
  add_source(3), add_node(4), add_node(1);
  Request request = drain_of(0, 600);
  EXPECT_THAT(ask(request), IsEmpty());
  EXPECT_THAT(answer.unplaced, lacks(Lack::memory));
  request.groups[0].ranks[2].memory_bytes = 100;
  EXPECT_THAT(ask(request), ElementsAre(1, 2, 1));
}

TEST_F(Placing, AvoidsNodesThatAreLostCordonedOrTried) {
  add_source(1), add_node(2), add_node(2, 0, Cordon::drained), add_node(2), add_node(2, 3);
  nodes[1].in_touch = false;
  Request request = drain_of(0);
  request.groups[0].ranks[0].excluded = {3};
  EXPECT_THAT(ask(request), ElementsAre(4));
}

TEST_F(Placing, ChoosesAnAvoidedNodeOnlyIfNoOtherHasRoom) {
  add_source(1), add_node(2), add_node(2, 3);
  Request request = drain_of(0);
  request.avoided = {1};
  EXPECT_THAT(ask(request), ElementsAre(2));
  nodes[2].report.free_slots = 0;
  EXPECT_THAT(ask_afresh(request), ElementsAre(1));
}

TEST_F(Placing, KeepsToTheNodesNamed) {
  add_source(), add_node(2), add_node(1, 3);
  Request request = drain_of(0);
  request.only = {2};
  EXPECT_THAT(ask(request), ElementsAre(2, 2));
}

TEST_F(Placing, PartsAGroupAcrossDisksOnlyIfThatIsAllowed) {
  has_own_disks = true;
  add_source(), add_node(1, 1), add_node(1, 1);
  Request request = drain_of(0);
  EXPECT_THAT(ask(request), IsEmpty());
  EXPECT_THAT(answer.unplaced, lacks(Lack::parting));
  EXPECT_THAT(find_nodes_that_need_parting(nodes), ElementsAre(0));
  request.may_part = true;
  EXPECT_THAT(ask(request), ElementsAre(1, 2));
  add_node(2, 1);
  EXPECT_THAT(ask_afresh(drain_of(0)), ElementsAre(3, 3));
  EXPECT_THAT(answer.placed, Each(Field(&PlacedRank::is_inseparable, true)));
  EXPECT_THAT(find_nodes_that_need_parting(nodes), IsEmpty());
}

TEST_F(Placing, KeepsAGroupThatIsSpreadOverSharedDisksOnThoseDisks) {
  add_source(), add_node(0);
  has_own_disks = true;
  add_node(2);
  nodes[1].report.ranks = {{1, 1}};
  nodes[0].report.ranks.pop_back();
  EXPECT_THAT(ask(drain_of(0)), IsEmpty());
  EXPECT_THAT(answer.unplaced, lacks(Lack::scattered));
  nodes[1].report.disks.kernel = 9;
  EXPECT_THAT(ask(drain_of(0)), ElementsAre(2));
}

TEST_F(Placing, GivesDrainsDistinctSparesAndThenIdleLinks) {
  has_own_disks = true;
  for (int count = 0; count < 5; ++count) add_source();
  add_node(8, 4), add_node(8, 2), add_node(8), add_node(8);
  EXPECT_THAT(ask(drain_of(3)), ElementsAre(7, 7));
  EXPECT_THAT(ask(drain_of(0)), ElementsAre(8, 8));
  EXPECT_THAT(ask(drain_of(4)), ElementsAre(6, 6));
  EXPECT_THAT(ask(drain_of(1)), ElementsAre(5, 5));
  EXPECT_THAT(ask(drain_of(2)), ElementsAre(7, 7));
  EXPECT_THAT(ask(drain_of(0)), ElementsAre(8, 8));
}

TEST_F(Placing, PromisesNoSlotTwiceAndNoneToADrainThatDoesNotFit) {
  add_source(3), add_source(), add_source(1), add_node(2);
  EXPECT_THAT(ask(drain_of(0)), IsEmpty());
  EXPECT_THAT(ask(drain_of(1)), ElementsAre(3, 3));
  EXPECT_THAT(ask(drain_of(2)), IsEmpty());
  EXPECT_THAT(answer.unplaced, lacks(Lack::slots));
}

TEST_F(Placing, KeepsAPromiseUntilItsSourceHasReportedOrIsLost) {
  add_source(1), add_source(1), add_node(1);
  ask(drain_of(0));
  nodes[0].report.placements_taken = 1;
  nodes[0].report.moves = {{0, 0, 2}};
  EXPECT_THAT(ask(drain_of(1)), IsEmpty());
  EXPECT_THAT(ask_afresh(drain_of(1)), IsEmpty());
  nodes[0].report.moves.clear();
  EXPECT_THAT(ask(drain_of(1)), ElementsAre(2));
  EXPECT_THAT(ask(drain_of(0)), IsEmpty());
  now += timeouts::placement_promise;
  EXPECT_THAT(ask(drain_of(0)), ElementsAre(2));
}

TEST_F(Placing, CountsAMoveOnceThatBothEndsReport) {
  add_source(1), add_source(1), add_node(1);
  nodes[0].report.moves = nodes[2].report.moves = {{0, 0, 2}};
  EXPECT_THAT(ask(drain_of(1)), ElementsAre(2));
}

TEST_F(Placing, OversubscribesLastAndEvenly) {
  has_own_disks = true;
  add_source(), add_source(), add_source(), add_node(0, 2), add_node(0, 2), add_node(2);
  for (const auto& [source, destination] : {std::pair(0, 5), {1, 3}, {2, 4}}) {
    Request request = drain_of(source);
    request.may_oversubscribe = true;
    EXPECT_THAT(ask(request), ElementsAre(destination, destination));
    EXPECT_THAT(answer.placed, Each(Field(&PlacedRank::oversubscribes, source > 0)));
  }
}

TEST_F(Placing, ChoosesThirdNodesAsWitnessesSpreadByRank) {
  for (NodeId node = 0; node < 7; ++node) node == 3 ? add_source() : add_node(1);
  EXPECT_THAT(choose_witnesses(0, 0, 1, nodes), ElementsAre(2, 4, 5));
  EXPECT_THAT(choose_witnesses(5, 0, 1, nodes), ElementsAre(5, 6, 2));
  nodes.resize(2);
  EXPECT_THAT(choose_witnesses(0, 0, 1, nodes), ElementsAre(launcher_node));
}

}  // namespace
}  // namespace ferry::protocol::placement
