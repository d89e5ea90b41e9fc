#include "protocol/borrow/borrower.h"

#include <gtest/gtest.h>

#include "protocol/borrow/changes.h"
#include "protocol/borrow/roles.h"
#include "protocol/home/messages.h"

namespace ferry::protocol::borrow {
namespace {

// Nodes a and b, with one slot and one rank each. Places 2 to 4 are vacant.
class BorrowerTest : public testing::Test {
 protected:
  static JobSpec make_spec() {
    JobSpec made{.nodes = {{"a", {}, 1}, {"b", {}, 1}}, .first_nodes = {0, 1}};
    made.rejoin_config.borrows = true;
    add_vacant_places(made);
    return made;
  }

  BorrowerTest() {
    for (const NodeId node : {0, 1}) views[node] = {{.node = node, .ranks = {{node}}}, true};
  }

  void change_machine(NodeId place, const std::string& name, const std::string& role) {
    NodeSpec& node = spec.nodes[place];
    node.former.push_back({std::exchange(node.name, name), clock += 1s});
    node.address = {};
    if (name.empty()) node.vacate();
    node.role = role;
    node.slots = 1;
    views[place] = {{.node = place}, !name.empty()};
  }

  void lack_room(NodeId node) {
    views[node].report.cordon = Cordon::draining;
    views[node].report.awaits_machine = true;
  }

  void drain(NodeId from, NodeId to) {
    views[to].report.ranks.push_back(views[from].report.ranks.front());
    views[from].report = {.node = from, .cordon = Cordon::drained};
  }

  template <class Kind>
  std::vector<Kind> taken() {
    std::vector<Kind> found;
    for (const Action& action : borrower.take_actions()) {
      if (const auto* wanted = std::get_if<Kind>(&action)) found.push_back(*wanted);
    }
    return found;
  }

  // Views a second apart.
  template <class Kind>
  std::vector<Kind> watch(int seconds) {
    for (; seconds > 0; --seconds) borrower.on_view(views, now += 1s);
    return taken<Kind>();
  }

  JobSpec spec = make_spec();
  std::vector<NodeView> views{spec.node_count()};
  Borrower borrower{spec, true};
  Instant now;
  Duration clock{};
};

TEST_F(BorrowerTest, NodesThatLeaveTogetherGetAPlaceEach) {
  EXPECT_TRUE(watch<Ask>(5).empty());
  lack_room(0), lack_room(1);
  EXPECT_EQ(watch<Ask>(5).size(), 2);
  borrower.on_offer("a"), borrower.on_offer("b");
  const std::vector<Join> joins = taken<Join>();
  ASSERT_EQ(joins.size(), 2);
  EXPECT_EQ(std::pair(joins[0].place, joins[1].place), std::pair(2U, 3U));
}

TEST_F(BorrowerTest, ARefusalIsToldOnceAndTheWishEndsWithTheDrain) {
  lack_room(1);
  std::size_t told = 0;
  for (int round = 0; round < 3; ++round) {
    ASSERT_EQ(watch<Ask>(2).size(), 1);
    borrower.on_refusal("b", "none is free", now);
    told += taken<Tell>().size();
  }
  EXPECT_EQ(told, 1);
  views[1].report.awaits_machine = false;
  EXPECT_EQ(watch<Withdraw>(5).size(), 1);
}

TEST_F(BorrowerTest, ARelievedNodeIsGivenBackUnlessItIsNeeded) {
  change_machine(2, "x", "b");
  drain(1, 2);
  views[1].report.is_rolled = true;
  EXPECT_TRUE(watch<GiveBack>(5).empty());
  views[1].report.is_rolled = false;
  spec.nodes[1].runs_batch_script = true;
  EXPECT_TRUE(watch<GiveBack>(5).empty());
  spec.nodes[1].runs_batch_script = false;
  EXPECT_EQ(watch<GiveBack>(9).size(), 1);
  borrower.on_give_back_ended(1, now);
  EXPECT_EQ(watch<GiveBack>(9).size(), 1);
}

TEST_F(BorrowerTest, ANodeIsGivenBackOnlyOnceItsDrainHasEnded) {
  change_machine(2, "x", "b");
  drain(1, 2);
  views[1].report.drain_under_way = true;
  EXPECT_TRUE(watch<GiveBack>(9).empty());
  views[1].report.drain_under_way = false;
  EXPECT_EQ(watch<GiveBack>(9).size(), 1);
}

TEST_F(BorrowerTest, CrowdedRanksStillGetAMachineInTheirOwnPlace) {
  drain(1, 0);
  change_machine(1, "", "b");
  const std::vector<Ask> asks = watch<Ask>(1);
  ASSERT_EQ(asks.size(), 1);
  EXPECT_EQ(asks[0].name, "b");
  borrower.on_offer("b");
  EXPECT_EQ(taken<Join>().at(0).place, 1);
}

TEST_F(BorrowerTest, ANodeThatANewRootHasNotHeardOfGetsNoMachine) {
  spec.nodes[1].allocation = "7";
  Borrower of_script{spec, true};
  views[1] = {{.node = 1}, false};
  of_script.on_view(views, now);
  EXPECT_TRUE(of_script.take_actions().empty());
  views[0].report.ranks.push_back({1});
  of_script.on_view(views, now);
  EXPECT_EQ(std::get<Ask>(of_script.take_actions().at(0)).name, "b");
}

TEST_F(BorrowerTest, APlaceOnWhichRanksBeganGoesToNoOtherRole) {
  change_machine(2, "x", "a");
  drain(0, 2);
  change_machine(0, "", "a");
  lack_room(1);
  ASSERT_EQ(watch<Ask>(1).size(), 1);
  borrower.on_offer("b");
  EXPECT_EQ(taken<Join>().at(0).place, 3);
}

TEST_F(BorrowerTest, AMachineThatComesForACalledOffDrainIsRetired) {
  change_machine(2, "x", "b");
  const std::vector<Retire> retired = watch<Retire>(15);
  ASSERT_EQ(retired.size(), 1);
  EXPECT_EQ(retired[0].node, 2);
}

TEST_F(BorrowerTest, AMachineBesideWhichTheDrainStillWaitsIsReplaced) {
  lack_room(1);
  change_machine(2, "x", "b");
  const std::vector<Retire> retired = watch<Retire>(15);
  ASSERT_EQ(retired.size(), 1);
  EXPECT_TRUE(retired[0].is_unfit);
  views[2].report.cordon = Cordon::drained;
  EXPECT_EQ(watch<Ask>(1).size(), 1);
}

TEST_F(BorrowerTest, AWishThatFollowsAtOnceNamesTheMachineThatLeavesNow) {
  lack_room(1);
  ASSERT_EQ(watch<Ask>(1).size(), 1);
  borrower.on_offer("b");
  change_machine(2, "x", "b");
  borrower.on_joined("b", now);
  drain(1, 2);
  lack_room(2);
  EXPECT_EQ(watch<Ask>(3).at(0).name, "x");
}

TEST_F(BorrowerTest, RanksOnAnotherRolesMachineStillGetTheirOwn) {
  change_machine(2, "x", "a");
  spec.nodes[2].slots = 2;
  drain(1, 2);
  EXPECT_EQ(watch<Ask>(1).at(0).role, "b");
}

TEST_F(BorrowerTest, AllChangesThatComeDuringARoundShareTheNext) {
  Changes changes(spec);
  changes.on_join_begun({"a", 0, 2}, {"x"});
  changes.on_join_begun({"b", 1, 3}, {"y"});
  changes.on_join_ended("a", std::nullopt);
  EXPECT_EQ(changes.take_actions().size(), 1);
  changes.on_join_ended("b", std::nullopt);
  changes.vacate(0, 1s), changes.vacate(1, 1s);
  EXPECT_TRUE(changes.take_actions().empty());
  changes.on_round_ended({}, true);
  EXPECT_EQ(std::get<Changes::BeginRound>(changes.take_actions().back()).vacated.size(), 2);
}

TEST_F(BorrowerTest, AMachineWhoseJoinHasFailedIsKeptUntilTheRootSaysWhereItIs) {
  Changes changes(spec);
  changes.on_join_begun({"a", 0, 2}, {"x"});
  changes.on_join_ended("a", "no answer");
  changes.take_actions();
  changes.on_round_ended({}, false);
  EXPECT_TRUE(changes.take_actions().empty());
  changes.repeat();
  change_machine(2, "x", "a");
  changes.on_round_ended({}, true);
  EXPECT_FALSE(std::get<Changes::NotJoined>(changes.take_actions().back()).is_to_release);
}

TEST_F(BorrowerTest, FilesBelongOnTheMachineThatHasServedTheirRoleLongest) {
  const auto home_of = [&](const std::string& first_node) {
    const std::vector<NodeSpec> homes = as_homes(spec);
    return homes[home::find_home(homes, {.first_node = first_node}).value()].name;
  };
  change_machine(2, "x", "b");
  EXPECT_EQ(home_of("b"), "b");
  change_machine(1, "", "b");
  change_machine(3, "b", "a");  // the same machine is lent for another role
  change_machine(1, "y", "b");
  EXPECT_EQ(home_of("b"), "x");
  change_machine(2, "", "b");
  EXPECT_EQ(home_of("b"), "y");
}

}  // namespace
}  // namespace ferry::protocol::borrow
