#include "protocol/directory/holders.h"
#include "unit/protocol/directory/fixture.h"

namespace ferry::protocol::directory {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

bool any_node(NodeId) {
  return true;
}

TEST(Holders, ShareTheRanksEvenly) {
  std::vector<int> shares(100);
  for (Rank rank = 0; rank < 100'000; ++rank) {
    for (const NodeId holder : holders_of(rank, shares.size(), any_node)) ++shares[holder];
  }
  EXPECT_GT(std::ranges::min(shares), 2700);
  EXPECT_LT(std::ranges::max(shares), 3300);
}

TEST(Holders, ALostOneLeavesTheOthersInPlace) {
  const std::vector<NodeId> before = holders_of(7, 100, any_node);
  EXPECT_THAT(holders_of(7, 100, [&](NodeId node) { return node != before[0]; }),
              ElementsAre(before[1], before[2], testing::Ne(before[0])));
}

class Publishing : public LinkRouterTest {
 protected:
  std::vector<NodeId> arrive() {
    EXPECT_EQ(router.arrived(remote_rank, 1, {}, now), holders_per_rank);
    return receivers_of<Publish>(router.take_actions());
  }
};

TEST_F(Publishing, AnArrivalIsToldToTheHoldersOnly) {
  EXPECT_EQ(arrive(), holders_of(spec.first_nodes[remote_rank], node_count, any_node));
}

TEST_F(Publishing, AHolderThatIsGoneOrRetiredIsReplaced) {
  const std::vector<NodeId> holders = arrive();
  router.on_trouble(holders[0], now);
  EXPECT_THAT(holders, testing::Not(testing::Contains(the<Send>().to)));
  router.on_message(holders[1], Retired{}, now);
  EXPECT_THAT(holders, testing::Not(testing::Contains(the<Send>().to)));
  router.on_trouble(holders[0], now);
  EXPECT_THAT(router.take_actions(), IsEmpty());
}

TEST_F(Publishing, AHostThatIsCutOffDoesNotTryEveryNode) {
  arrive();
  for (NodeId node = 0; node < node_count; ++node) router.on_trouble(node, now);
  EXPECT_LT(router.take_actions().size(), 12U);
}

TEST_F(Publishing, TheMoversPeersGoWithIt) {
  router.on_message(3, Found{{remote_rank, {9, 4}}}, now);
  router.on_message(3, Found{{50, {9, 1}}}, now);
  dial(remote_rank);
  LinkRouter destination(spec, 77);
  destination.arrived(local_rank, 1, router.known_peers(local_rank), now);
  EXPECT_EQ(destination.location_of(remote_rank), (Location{9, 4}));
  EXPECT_EQ(destination.location_of(50).epoch, 0U);
}

using Holding = LinkRouterTest;

TEST_F(Holding, AnswersALookupThatOvertookThePublish) {
  router.on_message(3, Lookup{remote_rank, 0}, now);
  EXPECT_THAT(router.take_actions(), IsEmpty());
  router.on_message(9, Publish{{remote_rank, {9, 1}}}, now + 1ms);
  EXPECT_THAT(receivers_of<Found>(router.take_actions()), ElementsAre(3));
  router.on_message(4, Lookup{remote_rank, 0}, now);
  EXPECT_EQ(std::get<Found>(the<Send>().message).rank_location.location, (Location{9, 1}));
}

TEST_F(Holding, ForgetsALookupThatIsNotRepeated) {
  router.on_message(3, Lookup{remote_rank, 0}, now);
  router.on_message(9, Publish{{remote_rank, {9, 1}}}, now + 1min);
  EXPECT_THAT(router.take_actions(), IsEmpty());
}

TEST_F(Holding, ARetiredHolderSendsItsPublishersElsewhere) {
  router.on_message(9, Publish{{remote_rank, {9, 1}}}, now);
  router.retire();
  router.on_message(8, Publish{{30, {8, 1}}}, now);
  EXPECT_THAT(receivers_of<Retired>(router.take_actions()), ElementsAre(9, 8));
  router.rejoin();
  router.on_message(8, Publish{{31, {8, 1}}}, now);
  EXPECT_THAT(router.take_actions(), IsEmpty());
}

TEST_F(Holding, IgnoresRanksAndNodesOutsideTheJob) {
  router.on_message(3, Lookup{1'000'000, 0}, now);
  router.on_message(3, Found{{remote_rank, {node_count, 1}}}, now);
  EXPECT_THAT(router.take_actions(), IsEmpty());
  EXPECT_EQ(router.location_of(remote_rank).node, remote_node);
}

}  // namespace
}  // namespace ferry::protocol::directory
