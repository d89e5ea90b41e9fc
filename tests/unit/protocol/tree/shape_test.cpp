// The tree's shape and cost, as nodes are drained, lost and taken back.
#include "unit/protocol/tree/world.h"

namespace ferry::protocol::tree {
namespace {

void expect_whole_and_bounded(World& world, NodeId root) {
  for (NodeId node = 0; node < world.spec.node_count(); ++node) {
    const Member* member = world[node].member.get();
    if (member == nullptr) continue;
    EXPECT_EQ(member->parent().has_value(), node != root) << node;
    EXPECT_TRUE(member->toward_launcher()) << node;
    EXPECT_LE(member->child_count(), Member::children_max + 1) << node;
    EXPECT_LE(member->hops_to_root(), 20) << node;
  }
}

// The busiest member's intake in ten seconds.
std::pair<std::uint64_t, std::uint64_t> idle_cost(NodeId nodes) {
  World world({.nodes = nodes, .ranks_per_host = 16, .node_timeout = 60s});
  world.run_for(2s);
  for (NodeId node = 0; node < nodes; ++node) {
    world[node].messages_received = world[node].bytes_received = 0;
    world[node].report.free_memory_bytes = 0;
  }
  world.run_for(10s);
  std::pair<std::uint64_t, std::uint64_t> most;
  for (NodeId node = 0; node < nodes; ++node) {
    most = {std::max(most.first, world[node].messages_received),
            std::max(most.second, world[node].bytes_received)};
  }
  return most;
}

TEST(TreeShape, CostsTheBusiestNodeNoMoreAtAThousandNodesThanAtForty) {
  const auto small = idle_cost(40);
  const auto large = idle_cost(1000);
  EXPECT_LE(large.first, small.first * 11 / 10);
  EXPECT_LE(large.second, small.second * 11 / 10);
}

TEST(TreeShape, ASearchAmongThousandsOfNodesCallsOnFewAtATime) {
  World world({.nodes = 2000, .ranks_per_host = 1, .node_timeout = 60s});
  world.separate({0, launcher_node});
  world.pause(0);
  for (int second = 0; second < 12; ++second) {
    if (second == 6) world.resume(0);
    for (const NodeId node : {NodeId{0}, launcher_node}) world[node].addressees.clear();
    world.run_for(1s);
    EXPECT_LT(world[0].addressees.size(), 90);
    EXPECT_LT(world.launcher().addressees.size(), 90);
  }
  world.heal();
  world.run_for(10s);
  expect_whole_and_bounded(world, 0);
}

TEST(TreeShape, DoesNotPassOnEveryFlickerOfFreeMemory) {
  World world({});
  world[3].report.free_memory_bytes = 1000;
  EXPECT_EQ(world.cluster_view(0).nodes[3].report.free_memory_bytes, 1000);
  world[3].report.free_memory_bytes = 990;
  EXPECT_EQ(world.cluster_view(0).nodes[3].report.free_memory_bytes, 1000);
  world[3].report.free_memory_bytes = 500;
  EXPECT_EQ(world.cluster_view(0).nodes[3].report.free_memory_bytes, 500);
}

TEST(TreeShape, TellsNoBystanderOfAMove) {
  World world({.nodes = 300});
  world.run_for(2s);
  const auto read_result = [&](auto event) {
    const auto before = world[200].bytes_received;
    event();
    world.run_for(4 * world.timing.heartbeat);
    return world[200].bytes_received - before;
  };
  const auto idle = read_result([] {});
  EXPECT_EQ(read_result([&] { world.drain(280, 290); }), idle);
}

TEST(TreeShape, TheDrainOfARelayOrTheRootIsNotBroadcast) {
  for (const NodeId relay : {0, 1}) {
    World world({.nodes = 1000, .node_timeout = 60s});
    const auto messages_during = [&](auto event) {
      const Instant end = world.now() + 5 * world.timing.heartbeat;
      for (NodeId node = 0; node < 1000; ++node) world[node].messages_received = 0;
      event();
      world.run_for(end - world.now());
      std::uint64_t count = 0;
      for (NodeId node = 0; node < 1000; ++node) count += world[node].messages_received;
      return count;
    };
    const auto idle = messages_during([] {});
    EXPECT_LT(messages_during([&] { world.drain(relay, 999); }), idle + 250);
  }
}

TEST(TreeShape, ADrainedRootHandsOverAtOnceAndCanBeSwitchedOff) {
  World world({.nodes = 100, .node_timeout = 60s});
  const Instant start = world.now();
  world.drain(0, 99);
  world.power_off(0);
  const Overview overview = world.cluster_view(50);
  EXPECT_LT(world.now() - start, 200ms);
  EXPECT_EQ(overview.root, 1);
  EXPECT_EQ(overview.nodes[0].report.cordon, Cordon::drained);
  EXPECT_EQ(overview.ranks[0].location, (Location{99, 1}));
  expect_whole_and_bounded(world, 1);
}

TEST(TreeShape, StaysBoundedWhileHundredsOfNodesAreDrainedInTurn) {
  World world({.nodes = 400, .ranks_per_host = 1});
  for (NodeId node = 0; node < 200; ++node) {
    world.drain(node, 399 - node);
    if (node % 4 != 0) world.power_off(node);
  }
  world.run_for(world.timing.loss * 2);
  EXPECT_FALSE(world.anyone_ended());
  expect_whole_and_bounded(world, 200);
}

// All are closed, retire within a moment once their ranks have left, and are switched off at once.
void expect_calm_storm(NodeId count, const std::set<NodeId>& leaving, std::uint64_t seed) {
  World world({.nodes = count, .ranks_per_host = 1, .node_timeout = 60s, .seed = seed});
  NodeId root = 0;
  while (leaving.contains(root)) ++root;
  for (const NodeId node : leaving) {
    world[node].report.cordon = Cordon::draining;
    world[node].goes_off_when_retired = true;
    world.apply(node, &Member::report_now);
  }
  world.run_for(4 * world.timing.heartbeat);
  std::multimap<std::uint64_t, NodeId> turns;
  for (const NodeId node : leaving) {
    world.move_ranks(node, count - 1);
    turns.emplace(world.draw(count), node);
  }
  world.apply(count - 1, &Member::report_now);
  world.searchers.clear();
  for (const auto& [turn, node] : turns) {
    world.apply(node, &Member::retire);
    world.run_for(200us);
  }
  EXPECT_TRUE(world.run_until(
      [&] {
        return std::ranges::all_of(leaving, [&](NodeId node) { return world[node].retired; });
      },
      world.timing.silence));
  world.run_for(world.timing.silence * 3);
  EXPECT_LE(world.searchers.size(), leaving.size() / 20) << seed;
  expect_whole_and_bounded(world, root);
}

TEST(TreeShape, FewNodesLoseTheirParentWhenTheLowestThirdLeavesAtOnce) {
  const auto lowest = std::views::iota(NodeId{0}, NodeId{170});
  for (std::uint64_t seed = 1; seed <= 5; ++seed)
    expect_calm_storm(512, {lowest.begin(), lowest.end()}, seed);
}

TEST(TreeShape, FewNodesLoseTheirParentWhenAnyThirdLeavesAtOnce) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    std::mt19937_64 random(seed);
    std::set<NodeId> leaving = {0};
    while (leaving.size() < 170) leaving.insert(random() % 511);
    expect_calm_storm(512, leaving, seed);
  }
}

TEST(TreeShape, ClosesUpWhenTheLowestHalfOfAThousandNodesLosePowerAtOnce) {
  std::vector<NodeId> hosts;
  for (NodeId node = 500; node < 1000; ++node) hosts.push_back(node);
  World world({.nodes = 1000, .hosts = hosts, .ranks_per_host = 16});
  for (NodeId node = 0; node < 500; ++node) world.power_off(node);
  world.run_for(world.timing.loss * 2);
  EXPECT_FALSE(world.anyone_ended());
  expect_whole_and_bounded(world, 500);
  world.exit_all_ranks();
  EXPECT_EQ(world.outcome().exit_status, 0);
}

TEST(TreeShape, AnUndrainedNodeTakesItsPlaceAgain) {
  World world({.nodes = 30});
  world.drain(0, 29);
  world.apply(0, &Member::rejoin);
  world.run_for(100ms);
  expect_whole_and_bounded(world, 0);
  EXPECT_EQ(world.cluster_view(7).nodes[0].report.cordon, Cordon::open);
}

TEST(TreeShape, GoesRoundABrokenLink) {
  for (const auto& hosts : {std::vector<NodeId>{0, 1}, {1, 2}, {0, 3}}) {
    World world({.hosts = hosts});
    world.cut(0, 1);
    world.cut(1, 0);
    world.run_for(world.timing.rejoin_timeout * 2);
    EXPECT_FALSE(world.anyone_ended());
    expect_whole_and_bounded(world, 0);
  }
}

TEST(TreeShape, OffersTheJobToAnAbsentNodeAndTakesItBackAsASpare) {
  for (const NodeId spare : {0, 3}) {
    World world({.hosts = {1, 2}});
    world.kill(spare);
    world.run_for(3 * world.timing.silence);
    EXPECT_THAT(world[spare == 0 ? 1 : 0].absentees, testing::ElementsAre(spare));
    world.start(spare);
    world.run_for(world.timing.loss * 2);
    EXPECT_FALSE(world.anyone_ended());
    EXPECT_TRUE(world.cluster_view(2).nodes[spare].in_touch);
  }
}

TEST(TreeShape, ARollCallFindsWhatNoHeartbeatHasToldYet) {
  World world({.nodes = 300, .node_timeout = 60s});
  world.move_ranks(290, 20);
  EXPECT_EQ(world.cluster_view(5).ranks[580].location, (Location{20, 1}));
}

TEST(TreeShape, AChildThatJoinsLaterTakesBackTheAnswerToARollCall) {
  World world({.nodes = 4, .node_timeout = 60s});
  world.cluster_view(2);
  Member& member = *world[1].member;
  const auto answer_after = [&](Duration time) {
    member.tick(world.now() + time);
    std::optional<std::uint64_t> answer;
    for (const Action& action : member.take_actions()) {
      const auto* send = std::get_if<Send>(&action);
      if (const auto* beat = send ? std::get_if<Heartbeat>(&send->message) : nullptr)
        answer = beat->roll_call;
    }
    return answer;
  };
  EXPECT_GT(answer_after(1s), 0U);
  member.receive(3, Heartbeat{.incarnation = 1}, world.now() + 1s);
  EXPECT_EQ(answer_after(2s), 0U);
}

TEST(TreeShape, AnswersSoonThoughANodeIsSilent) {
  World world({.nodes = 40, .node_timeout = 60s});
  world.pause(30);
  const Instant start = world.now();
  world.cluster_view(5);
  EXPECT_LT(world.now() - start, 500ms);
}

TEST(TreeShape, QuestionsForRanksTakeTurnsAndDoNotPileUpAtASlowRoot) {
  World world({.nodes = 4, .ranks_per_host = 32, .node_timeout = 60s});
  world.pause(0);
  for (Rank rank = 0; rank < 128; ++rank) {
    world.apply(3, [rank](Member& member, Instant now) { member.ask(Locate{rank}, now); });
  }
  world.run_for(500ms);
  EXPECT_LT(world[0].deferred.size(), 32U);
  world.resume(0);
  world.run_for(500ms);
  EXPECT_EQ(world[3].answers, 128U);
}

TEST(TreeShape, AnOrphanThatIsShortOfCpuCallsOnFewNodes) {
  World world({.nodes = 200, .node_timeout = 60s});
  world.separate({150});
  world[150].addressees.clear();
  for (int turn = 0; turn < 10; ++turn) {
    world.pause(150);
    world.run_for(1500ms);
    world.resume(150);
  }
  EXPECT_LT(world[150].addressees.size(), 30U);
  world.run_for(10s);
  EXPECT_GT(world[150].addressees.size(), 70U);
}

TEST(TreeShape, AnHeirCanSpeakForASilentRoot) {
  World world({.nodes = 40});
  world.pause(0);
  const Overview guess = world[1].member->guess_overview();
  EXPECT_TRUE(std::ranges::all_of(guess.ranks, &RankView::accounted));
}

TEST(TreeShape, EveryNodeLearnsTheLeastWaitingAndForgetsIt) {
  World world({.nodes = 130});
  for (const double share : {0.1, 0.7}) {
    world.apply(129, [=](Member& member, Instant) { member.note_extremes({share, 1 - share}); });
    world.run_for(8s);
    for (NodeId node = 0; node < 130; ++node) {
      EXPECT_EQ(world[node].member->extremes().least_waiting, share);
      EXPECT_EQ(world[node].member->extremes().best_probe_rate, 1 - share);
    }
  }
}

TEST(TreeShape, AViewThatAwaitsEveryoneOutlastsASlowNodeAndOtherRollCalls) {
  World world({.nodes = 4, .node_timeout = 900s});
  world.pause(3);
  world.apply(1, [](Member& member, Instant now) {
    member.ask(StatusQuery{.awaits_everyone = true}, now);
  });
  for (int status = 0; status < 4; ++status) EXPECT_FALSE(world.cluster_view(2).is_settled);
  EXPECT_FALSE(world[1].answer);
  world.resume(3);
  ASSERT_TRUE(world.run_until([&] { return world[1].answer.has_value(); }, 1s));
  EXPECT_TRUE(std::get<Overview>(*world[1].answer).is_settled);
}

}  // namespace
}  // namespace ferry::protocol::tree
