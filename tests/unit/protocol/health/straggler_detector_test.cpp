#include "base/timeouts/health.h"
#include "unit/protocol/health/cluster.h"

namespace ferry::protocol::health {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

// Sixteen nodes with a land mask, where node 3 has most to do, and two spares.
class StragglerDetectorTest : public testing::Test {
 protected:
  StragglerDetectorTest() {
    for (NodeId node = 0; node < 16; ++node) nodes[node].work = node == 3 ? 1 : 0.2 + 0.04 * node;
    cluster.run_for(2min);
  }

  Cluster cluster{16, 2};
  std::vector<Cluster::Node>& nodes = cluster.nodes;
};

TEST_F(StragglerDetectorTest, ALandMaskAndChangesOfPhaseCostNotEvenAMessage) {
  for (NodeId phase = 0; phase < 60; ++phase) {
    nodes[phase % 16].work = phase % 3 == 0 ? 5 : 0.1;
    cluster.run_for(1min);
  }
  for (const Cluster::Node& node : nodes) EXPECT_EQ(node.messages, 0);
}

TEST_F(StragglerDetectorTest, AHogIsLeftWithinHalfAMinuteAndOnlyOnce) {
  nodes[14].share = 0.5;
  cluster.run_for(30s);
  EXPECT_THAT(cluster.drains, ElementsAre(Pair(14, testing::Ge(16))));
  cluster.run_for(1h);
  EXPECT_THAT(cluster.suspected, ElementsAre(14));
}

TEST_F(StragglerDetectorTest, AHogThatCostsTheJobNothingIsLeftAlone) {
  nodes[0].share = 0.5;
  cluster.run_for(10min);
  EXPECT_THAT(cluster.suspected, IsEmpty());
}

TEST_F(StragglerDetectorTest, AHarmlessHogIsNotBlamedForAChangeOfPhaseThatComesWithIt) {
  nodes[0].share = 0.5;
  nodes[0].work = 0.4;
  nodes[3].work = 2;
  cluster.run_for(10min);
  EXPECT_THAT(cluster.suspected, IsEmpty());
}

TEST_F(StragglerDetectorTest, ShortBurstsAreBorne) {
  for (int burst = 0; burst < 20; ++burst) {
    nodes[3].share = 0.2;
    cluster.run_for(12s);
    nodes[3].share = 1;
    cluster.run_for(20s);
  }
  EXPECT_THAT(cluster.suspected, IsEmpty());
}

TEST_F(StragglerDetectorTest, AJobThatIsSlowEverywhereHasNoSuspect) {
  for (NodeId node = 0; node < 16; ++node) nodes[node].share = 0.5;
  cluster.run_for(1h);
  EXPECT_THAT(cluster.suspected, IsEmpty());
}

TEST_F(StragglerDetectorTest, TwoHogsAreLeftForTwoSpares) {
  nodes[3].share = nodes[15].share = 0.4;
  cluster.run_for(1min);
  ASSERT_EQ(cluster.drains.size(), 2);
  EXPECT_NE(cluster.drains[0].second, cluster.drains[1].second);
}

TEST_F(StragglerDetectorTest, SparesThatAreNoBetterAreNotUsedUntilOneIs) {
  nodes[3].share = nodes[16].share = 0.5;
  nodes[17].clock = 0.4;
  cluster.run_for(1h);
  EXPECT_THAT(cluster.drains, IsEmpty());
  EXPECT_THAT(nodes[3].reasons_to_stay, ElementsAre(HasSubstr("clearly faster")));
  nodes[16].share = 1;
  cluster.run_for(11min);
  EXPECT_THAT(cluster.drains, ElementsAre(Pair(3, 16)));
}

TEST_F(StragglerDetectorTest, SlownessThatFollowsTheRanksDoesNotUseUpTheSpares) {
  nodes[3].share = 0.5;
  while (cluster.drains.empty()) cluster.run_for(timeouts::health_sample_interval);
  Cluster::Node& host = nodes[cluster.drains[0].second];
  host.share = 0.5;
  cluster.run_for(20min);
  EXPECT_EQ(cluster.drains.size(), 1);
  EXPECT_THAT(host.reasons_to_stay, ElementsAre(HasSubstr("last node too")));
}

TEST_F(StragglerDetectorTest, EachSignIsNamed) {
  nodes[16].drained = nodes[17].drained = true;
  const Cluster::Node well = nodes[3];
  const std::vector<std::pair<double Cluster::Node::*, std::string>> signs = {
      {&Cluster::Node::stolen, "hypervisor"},
      {&Cluster::Node::clock, "CPU runs"},
      {&Cluster::Node::stalled, "storage"}};
  for (const auto& [field, words] : signs) {
    nodes[3].*field = 0.5;
    cluster.run_for(90s);
    EXPECT_THAT(cluster.watchmen[3].suspicion(), HasSubstr(words));
    nodes[3] = well;
    cluster.run_for(2min);
    EXPECT_EQ(cluster.watchmen[3].suspicion(), "");
  }
}

TEST_F(StragglerDetectorTest, ARankThatWritesTheOutputIsNoSlowNode) {
  nodes[3].stalled = 0.8;
  nodes[3].io_bytes_per_second = 2e8;
  cluster.run_for(10min);
  EXPECT_THAT(cluster.suspected, IsEmpty());
}

TEST(StragglerDetector, AHogFromTheStartIsNamedButNotLeftWithoutLeave) {
  Cluster cluster(2, 1, false);
  cluster.nodes[1].share = 0.5;
  cluster.run_for(1min);
  EXPECT_THAT(cluster.suspected, ElementsAre(1));
  EXPECT_THAT(cluster.drains, IsEmpty());
}

TEST(StragglerDetector, AHogFromTheStartIsLeftInAJobThatCommunicatesMuch) {
  Cluster cluster(2, 1);
  cluster.network_time = 1;
  cluster.nodes[1].share = 0.5;
  cluster.run_for(1min);
  EXPECT_THAT(cluster.drains, ElementsAre(Pair(1, 2)));
}

TEST(StragglerDetector, AHogFromTheStartIsLeftAlthoughItHasPausedOnce) {
  Cluster cluster(2, 1);
  cluster.network_time = 1;
  cluster.nodes[1].share = 0.5;
  cluster.run_for(14s);
  cluster.nodes[1].share = 1;
  cluster.run_for(4s);
  cluster.nodes[1].share = 0.5;
  cluster.nodes[0].work = cluster.nodes[1].work = 0.9;
  cluster.run_for(1min);
  EXPECT_THAT(cluster.drains, ElementsAre(Pair(1, 2)));
}

TEST_F(StragglerDetectorTest, ANodeThatThrashesIsNamedAlthoughItsRanksReadMuch) {
  nodes[16].drained = nodes[17].drained = true;
  nodes[3].stalled = 0.8;
  nodes[3].io_bytes_per_second = 2e8;
  nodes[3].major_faults_per_second = 5000;
  cluster.run_for(1min);
  EXPECT_THAT(cluster.watchmen[3].suspicion(), HasSubstr("it lacks memory"));
}

TEST(StragglerDetector, RanksThatQueueBehindEachOtherAreNoSign) {
  MetricsWindow window;
  for (int sample = 0; sample < 100; ++sample) {
    window.add({.running = 0.5, .queued = 0.5, .busy_threads = 4, .cpus = 2, .probe_rate = 1});
  }
  EXPECT_FALSE(window.slowdown());
}

TEST(StragglerDetector, TrafficStaysFlatWhenAThousandNodesAil) {
  Cluster cluster(1000, 0);
  for (Cluster::Node& node : cluster.nodes) node.share = 0.5;
  cluster.run_for(1min);
  for (const Cluster::Node& node : cluster.nodes) {
    EXPECT_LE(node.messages,
              4 * StragglerDetector::peers_max * (1min / timeouts::health_sample_interval));
  }
}

// As seen on real machines: in a phase of little work, a rank's own messages and output keep the
// network's software busy on its only core.
TEST(StragglerDetector, DoesNotBlameANodeThatMostlyWaitsItself) {
  Cluster cluster(16, 1);
  cluster.run_for(1min);
  std::vector<std::optional<NodeMetrics>> samples(
      16, NodeMetrics{
              .waiting = 0.92, .running = 0.2, .queued = 0.02, .probe_rate = Cluster::probe_rate});
  samples[0] = {
      .waiting = 0.85, .running = 0.22, .queued = 0.19, .probe_rate = Cluster::probe_rate};
  for (int sample = 0; sample < 30; ++sample) cluster.feed(samples);
  EXPECT_THAT(cluster.suspected, testing::IsEmpty());
}

// As seen on real machines: the work falls on one node, which the slow node happens not to ask.
TEST(StragglerDetector, DoesNotBlameANodeWhileOneThatItHasNotAskedSetsThePace) {
  const NodeMetrics before{.waiting = 0.4, .running = 0.9, .probe_rate = Cluster::probe_rate};
  Cluster cluster(16, 1);
  std::vector<std::optional<NodeMetrics>> samples(16, before);
  for (int sample = 0; sample < 30; ++sample) cluster.feed(samples);
  samples.assign(16,
                 NodeMetrics{.waiting = 0.86, .running = 0.7, .probe_rate = Cluster::probe_rate});
  samples[15] = {.waiting = 0.02, .running = 0.9, .probe_rate = Cluster::probe_rate};
  samples[7] = {.waiting = 0.6, .running = 0.2, .queued = 0.16, .probe_rate = Cluster::probe_rate};
  for (int sample = 0; sample < 30; ++sample) cluster.feed(samples);
  EXPECT_THAT(cluster.suspected, testing::IsEmpty());
}

}  // namespace
}  // namespace ferry::protocol::health
