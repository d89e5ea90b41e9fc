#include "unit/protocol/health/cluster.h"

namespace ferry::protocol::health {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

constexpr LinkQuality lossy{0.01, 100us, 0};
constexpr LinkQuality narrow{0, 100us, 1e7};
constexpr LinkQuality delayed{0, 5ms, 1e9};

// Sixteen nodes that spend a third of a step on the network, and two spares.
class BadLinkTest : public testing::Test {
 protected:
  BadLinkTest() {
    cluster.network_time = 0.5;
    cluster.run_for(2min);
  }

  void spoil(NodeId node, const LinkQuality& link) {
    nodes[node].link = link;
    cluster.network_time = 2;
  }

  Cluster cluster{16, 2};
  std::vector<Cluster::Node>& nodes = cluster.nodes;
};

class EachDefect : public BadLinkTest,
                   public testing::WithParamInterface<std::pair<LinkQuality, const char*>> {};

TEST_P(EachDefect, IsNamedWithinAMinuteAndOnlyAtItsOwnEnd) {
  nodes[16].link = nodes[17].link = GetParam().first;
  spoil(5, GetParam().first);
  cluster.run_for(40s);
  EXPECT_THAT(cluster.watchmen[5].suspicion(), HasSubstr(GetParam().second));
  cluster.run_for(1min);
  EXPECT_THAT(cluster.drains, IsEmpty());
  nodes[17].link = nodes[0].link;
  cluster.run_for(30min);
  EXPECT_THAT(cluster.drains, ElementsAre(Pair(5, 17)));
  EXPECT_THAT(cluster.suspected, ElementsAre(5));
}

INSTANTIATE_TEST_SUITE_P(BadLink, EachDefect,
                         testing::Values(std::pair(lossy, "loses 1.0%"),
                                         std::pair(narrow, "Mbit/s"),
                                         std::pair(delayed, "5.00 ms")));

TEST_F(BadLinkTest, TheNodeBetweenTwoBadOnesIsNotBlamed) {
  spoil(4, lossy);
  spoil(6, lossy);
  cluster.run_for(30min);
  EXPECT_THAT(cluster.suspected, testing::UnorderedElementsAre(4, 6));
  EXPECT_EQ(cluster.drains.size(), 2);
}

TEST_F(BadLinkTest, ANetworkThatIsBadEverywhereHasNoSuspect) {
  for (NodeId node = 0; node < 16; ++node) spoil(node, delayed);
  cluster.run_for(30min);
  EXPECT_THAT(cluster.suspected, IsEmpty());
}

TEST_F(BadLinkTest, ASlowPathBetweenRacksIsNoNodesFault) {
  cluster.network_time = 2;
  for (const NodeId block : {1, 2, 9}) {
    for (NodeId node = 0; node < 18; ++node) nodes[node].rack = static_cast<int>(node / block % 2);
    cluster.run_for(30min);
  }
  EXPECT_THAT(cluster.suspected, IsEmpty());
}

TEST_F(BadLinkTest, RanksThatFillTheirOwnLinkAreNotMoved) {
  nodes[5].traffic = 9e8;
  spoil(5, {0.02, 5ms, 0});
  cluster.run_for(30min);
  EXPECT_THAT(cluster.suspected, IsEmpty());
}

TEST_F(BadLinkTest, ANarrowLinkThatTheRanksHardlyUseIsLeftAlone) {
  nodes[5].traffic = 1e5;
  spoil(5, narrow);
  cluster.run_for(30min);
  EXPECT_THAT(cluster.suspected, IsEmpty());
}

TEST_F(BadLinkTest, ABadLinkIsLeftAloneWhileTheJobWaitsForABusyNode) {
  nodes[5].link = lossy;
  nodes[9].work = 5;
  cluster.network_time = 0;
  cluster.run_for(30min);
  EXPECT_THAT(cluster.suspected, IsEmpty());
}

TEST_F(BadLinkTest, ShortBurstsOfLossAreBorne) {
  for (int burst = 0; burst < 30; ++burst) {
    spoil(5, lossy);
    cluster.run_for(10s);
    nodes[5].link = nodes[0].link;
    cluster.network_time = 0.5;
    cluster.run_for(50s);
  }
  EXPECT_THAT(cluster.suspected, IsEmpty());
}

TEST_F(BadLinkTest, ASpareWithASoundLinkButAHogIsNotUsed) {
  nodes[16].share = nodes[17].share = 0.3;
  spoil(5, lossy);
  cluster.run_for(10min);
  EXPECT_THAT(cluster.suspected, ElementsAre(5));
  EXPECT_THAT(cluster.drains, IsEmpty());
}

TEST_F(BadLinkTest, DrainedNeighboursAreSkipped) {
  for (const NodeId node : {4, 6}) nodes[node] = {.link = lossy, .drained = true};
  spoil(5, lossy);
  cluster.run_for(1min);
  EXPECT_THAT(cluster.drains, ElementsAre(Pair(5, testing::Ge(16))));
}

TEST_F(BadLinkTest, ASteadyJobIsNotProbedAgainForMinutes) {
  const std::size_t before = nodes[5].messages;
  cluster.run_for(7min);
  EXPECT_EQ(nodes[5].messages, before);
}

TEST(BadLink, TwoNodesAndASpareAreEnough) {
  Cluster cluster(2, 1);
  cluster.nodes[1].link = lossy;
  cluster.network_time = 2;
  cluster.run_for(1min);
  EXPECT_THAT(cluster.drains, ElementsAre(Pair(1, 2)));
}

TEST(BadLink, ABadSpareHidesNoBadNodeOfASmallJob) {
  for (NodeId bad = 0; bad < 4; ++bad) {
    Cluster cluster(4, 1);
    cluster.nodes[bad].link = cluster.nodes[4].link = lossy;
    cluster.network_time = 2;
    cluster.run_for(2min);
    EXPECT_THAT(cluster.suspected, ElementsAre(bad));
  }
}

TEST(LinkCheck, APeerThatNeverAnswersIsReplaced) {
  LinkCheck check(0, {1, 2, 3});
  const Instant start(24h);
  const LinkCheck::Sample sample{0.5, 0.5, 0.5};
  EXPECT_EQ(check.on_sample(sample, start).value().to, 1);
  EXPECT_FALSE(check.on_sample(sample, start + 2s));
  EXPECT_EQ(check.on_sample(sample, start + timeouts::link_probe_answer).value().to, 2);
}

}  // namespace
}  // namespace ferry::protocol::health
