#include "protocol/drain/task.h"

#include <gmock/gmock.h>

#include <ranges>

#include "base/timeouts/moves.h"
#include "protocol/placement/place.h"

namespace ferry::protocol::drain {
namespace {

using move::Ending;
using move::RetryPolicy;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// Node 0 of four, with ranks 0 and 1. All share their disks. It answers requests for a placement at
// once, and keeps the other actions.
class Drain : public testing::Test {
 protected:
  Drain() {
    spec.nodes.resize(4);
    spec.first_nodes = {0, 0};
    spec.nodes[0].name = "n0";
    for (NodeId id = 0; id < 4; ++id)
      cluster_view.nodes.push_back(
          {{.node = id, .free_slots = 2, .free_memory_bytes = 8 * mebibyte, .disks = {.kernel = 1}},
           true});
    for (const Rank rank : {0, 1}) node.running[rank] = {rank, 0, 0, RankStage::initialized};
    node.memory_bytes = [this](Rank) { return memory_bytes; };
    node.profile = [](Rank) { return move::RankProfile(); };
  }

  void start(const move::MoveOptions& options = {}, std::optional<std::vector<Rank>> ranks = {}) {
    task.emplace(spec, 0, std::move(ranks), options, now);
    advance();
  }

  void start_with_one_rank(const move::MoveOptions& options = {}) {
    node.running.erase(1);
    start(options);
  }

  void give_each_node_its_own_disks() {
    for (NodeView& view : cluster_view.nodes) view.report.disks.kernel = 1 + view.report.node;
  }

  void answer() { task->on_placement(place(spec, request, cluster_view.nodes), 0, node, now); }

  void advance() {
    task->advance(node, now);
    perform();
  }

  void perform() {
    for (Action& action : task->take_actions()) {
      if (const auto* start = std::get_if<StartTransfer>(&action)) {
        for (const transfer::Member& member : start->groups | std::views::join) {
          node.leaving[member.rank] = {.preparing = true};
          destinations[member.rank] = start->plan.destination;
        }
      }
      actions.push_back(action);
      if (const auto* query = std::get_if<AskForStall>(&action); query && other_drains) {
        task->on_stall_answer(query->stall, *other_drains);
        advance();
      }
      const auto* asked = std::get_if<RequestPlacement>(&action);
      if (asked != nullptr) request = asked->request;
      if (asked == nullptr || !root_answers) continue;
      answer();
      perform();
      advance();
    }
  }

  std::vector<transfer::Member> take_started() {
    std::vector<transfer::Member> members;
    for (const StartTransfer& start : take<StartTransfer>())
      std::ranges::copy(start.groups | std::views::join, std::back_inserter(members));
    return members;
  }

  void pass(Duration time) {
    const Instant end = now + time;
    while (!task->done() && task->deadline() <= end) {
      task->tick(node, now = task->deadline());
      advance();
    }
    now = end;
  }

  void end_move(Rank rank, Ending ending, RetryPolicy retry_policy = RetryPolicy::none,
                bool child = false) {
    const bool failed = ending == Ending::refused || ending == Ending::aborted;
    node.leaving.erase(rank);
    if (ending == Ending::committed) node.running.erase(rank);
    task->on_move_ended(
        {rank, 0, destinations.at(rank), 0, ending, failed ? "why" : "", retry_policy,
         ending == Ending::aborted ? failing_phase : MovePhase::prepare},
        child, now - silence, now);
    advance();
  }

  // Fails every attempt of rank 0 for a minute, or until the task ends. Returns how many there
  // were.
  int fail_always(Ending ending, RetryPolicy retry_policy) {
    int attempts = 0;
    for (int ticks = 0; ticks < 300 && !task->done(); ++ticks) {
      if (node.leaving.contains(0)) ++attempts, end_move(0, ending, retry_policy);
      pass(timeouts::drain_tick);
    }
    return attempts;
  }

  template <class Kind>
  std::vector<Kind> take() {
    std::vector<Kind> found;
    std::erase_if(actions, [&](const Action& action) {
      if (const auto* kind = std::get_if<Kind>(&action)) found.push_back(*kind);
      return std::holds_alternative<Kind>(action);
    });
    return found;
  }

  move::Completion completion() { return take<Complete>().at(0).completion; }

  JobSpec spec;
  NodeState node;
  move::ClusterView cluster_view;
  placement::Request request;  // the last
  MovePhase failing_phase = MovePhase::copy;
  bool root_answers = true;
  std::optional<StallReadiness> other_drains = StallReadiness::no_other_drain;
  std::uint64_t memory_bytes = 2 * mebibyte;
  Duration silence{};
  Instant now{1h};
  std::optional<DrainTask> task;
  std::map<Rank, NodeId> destinations;
  std::vector<Action> actions;
};

auto steers(SteerMove::Kind kind) {
  return Field(&SteerMove::kind, kind);
}

TEST_F(Drain, FreezesNoRankUntilAllArePrepared) {
  start();
  node.leaving[0] = {.can_freeze = true};
  advance();
  EXPECT_THAT(take<SteerMove>(), IsEmpty());
  node.leaving[1] = {.can_freeze = true};
  advance();
  const auto freeze = steers(SteerMove::Kind::freeze);
  EXPECT_THAT(take<SteerMove>(), ElementsAre(freeze, freeze));
}

TEST_F(Drain, FreezesWhenOtherNodesAreReadyToo) {
  other_drains.reset();
  start_with_one_rank();
  EXPECT_EQ(task->stalls_ready(), 0);
  node.leaving[0] = {.can_freeze = true};
  advance();
  EXPECT_EQ(task->stalls_ready(), all_stalls);
  task->on_stall_answer(all_stalls, StallReadiness::some_are_not_ready);
  advance();
  EXPECT_THAT(take<AskForStall>(), SizeIs(2));
  EXPECT_THAT(take<SteerMove>(), IsEmpty());
  task->on_stall_answer(all_stalls, StallReadiness::all_are_ready);
  advance();
  EXPECT_THAT(take<SteerMove>(), ElementsAre(steers(SteerMove::Kind::freeze)));
}

TEST_F(Drain, WaitsForOtherNodesOnlyAsLongAsItHasWorked) {
  other_drains.reset();
  start_with_one_rank();
  pass(3s);
  node.leaving[0] = {.can_freeze = true};
  advance();
  task->on_stall_answer(all_stalls, StallReadiness::some_are_not_ready);
  const auto freezes = testing::Contains(steers(SteerMove::Kind::freeze));
  pass(2800ms);
  EXPECT_THAT(take<SteerMove>(), testing::Not(freezes));
  pass(400ms);
  EXPECT_THAT(take<SteerMove>(), freezes);
}

TEST_F(Drain, TakesNoSnapshotBesideThatOfAnotherOrder) {
  start({.method = move::Method::replay}, {{0}});
  node.free_memory_bytes = [] { return UINT64_MAX; };
  node.leaving[1] = {.replaying = true, .twin = {move::TwinProgress::Stage::starting}};
  node.leaving[0] = {.can_freeze = true};
  advance();
  node.leaving[0].link_bytes_per_second = 1e9;
  advance();
  EXPECT_THAT(take<StartTwin>(), IsEmpty());
  node.leaving[1].twin = {move::TwinProgress::Stage::running};
  advance();
  EXPECT_THAT(take<StartTwin>(), SizeIs(1));
}

TEST_F(Drain, ConsidersTwinsOnAFullNodeOnlyIfItsAgentCanRaiseItsShare) {
  node.has_spare_cpus = [] { return false; };
  node.profile = [](Rank) { return move::RankProfile{.dirty_bytes = 1024 * mebibyte}; };
  for (const bool can_raise : {false, true}) {
    node.can_raise_cpu_share = can_raise;
    node.leaving.clear();
    start();
    node.leaving[0] = node.leaving[1] = {.can_freeze = true};
    advance();
    EXPECT_THAT(take<MeasureLink>(), SizeIs(can_raise ? 1 : 0));
    EXPECT_THAT(take<SteerMove>(), SizeIs(can_raise ? 0 : 2));
  }
}

TEST_F(Drain, HoldsUpNoOtherNodeWhileItWaitsToRetry) {
  start_with_one_rank();
  end_move(0, Ending::refused, RetryPolicy::try_later);
  EXPECT_EQ(task->stalls_ready(), all_stalls);
}

TEST_F(Drain, FreezesNoRankWhileASurveyMayStartAnother) {
  start();
  root_answers = false;
  node.leaving[0] = {.can_freeze = true};
  end_move(1, Ending::refused, RetryPolicy::try_elsewhere);
  EXPECT_THAT(take<SteerMove>(), IsEmpty());
}

TEST_F(Drain, EndsOnlyWithTheHandover) {
  start();
  end_move(0, Ending::committed);
  EXPECT_THAT(take<AdvanceHandover>(), IsEmpty());
  end_move(1, Ending::committed);
  EXPECT_THAT(take<AdvanceHandover>(), SizeIs(1));
  task->on_handover("a vote", node);
  EXPECT_FALSE(task->done());
  task->on_handover("", node);
  perform();
  EXPECT_THAT(take<RecordOutcome>(), SizeIs(2));
  EXPECT_EQ(completion().failure, "");
}

TEST_F(Drain, TriesEachDestinationOnceAndInvitesTheFailedOnesLast) {
  start_with_one_rank();
  end_move(0, Ending::refused, RetryPolicy::try_elsewhere);
  const move::Source::Plan second = take<StartTransfer>().at(1).plan;
  EXPECT_EQ(second.destination, 2U);
  EXPECT_EQ(second.witnesses.back(), 1U);
  EXPECT_EQ(fail_always(Ending::refused, RetryPolicy::try_elsewhere), 2);
  EXPECT_EQ(take<Complete>().at(0).summary, "rank 0 still runs on n0; rank 0 did not move: why");
  EXPECT_THAT(take<AdvanceHandover>(), IsEmpty());
}

TEST_F(Drain, DoesNotBlameTheDestinationWhenItHearsNobody) {
  start_with_one_rank();
  silence = 3s;
  end_move(0, Ending::refused, RetryPolicy::try_elsewhere);
  pass(200ms);
  EXPECT_EQ(take<StartTransfer>().at(1).plan.destination, 1U);
}

TEST_F(Drain, TriesADestinationLastWhereAMoveWithATwinHasFailed) {
  start_with_one_rank({.only = {1, 2}});
  node.leaving.erase(0);
  move::Outcome outcome{0, 0, 1, 0, Ending::aborted, "why", RetryPolicy::try_later};
  outcome.method = move::Method::replay;
  task->on_move_ended(outcome, false, now, now);
  pass(200ms);
  EXPECT_EQ(destinations.at(0), 2U);
  end_move(0, Ending::refused, RetryPolicy::try_elsewhere);
  EXPECT_EQ(destinations.at(0), 1U);
}

TEST_F(Drain, StartsNoTwinElsewhereAfterAMoveWithATwinHasFailed) {
  start_with_one_rank({.method = move::Method::replay});
  node.free_memory_bytes = [] { return UINT64_MAX; };
  other_drains = StallReadiness::no_other_drain;
  node.leaving.erase(0);
  move::Outcome outcome{0, 0, 1, 0, Ending::aborted, "why", RetryPolicy::try_elsewhere};
  outcome.method = move::Method::replay;
  task->on_move_ended(outcome, false, now, now);
  pass(200ms);
  node.leaving.at(0) = {.can_freeze = true};
  advance();
  node.leaving[0].link_bytes_per_second = 1e9;
  advance();
  EXPECT_THAT(take<StartTwin>(), IsEmpty());
}

TEST(CommonStalls, TellsOfATimeoutThatComesWithAnAnswer) {
  CommonStalls stalls{Instant()};
  EXPECT_FALSE(stalls.may_begin(1, never, Instant()));
  EXPECT_TRUE(stalls.take_question());
  stalls.on_answer(1, StallReadiness::some_are_not_ready);
  EXPECT_TRUE(stalls.may_begin(1, never, Instant() + 1h));
  EXPECT_TRUE(stalls.take_timeout());
  EXPECT_FALSE(stalls.take_question());
}

TEST(CommonStalls, WaitsForOtherNoticesOnlyWhileTheDeadlineAllows) {
  CommonStalls stalls{Instant()};
  stalls.expect_others(Instant(2s));
  EXPECT_FALSE(stalls.knows_company(never, Instant(1s)));
  EXPECT_FALSE(stalls.take_question());
  EXPECT_TRUE(stalls.knows_company(Instant(1s), Instant(1s)));
}

TEST(CommonStalls, LearnsOfAStormOnceOtherNoticesHaveHadTimeToCome) {
  CommonStalls stalls{Instant()};
  stalls.expect_others(Instant(2s));
  EXPECT_FALSE(stalls.knows_company(never, Instant(2s)));
  stalls.on_answer(stalls.take_question().value().stall, StallReadiness::storm);
  EXPECT_TRUE(stalls.knows_company(never, Instant(2s)));
  EXPECT_TRUE(stalls.is_in_storm());
}

TEST(CommonStalls, InAStormAQuickNodeWaitsForHalfOfItsTimeToSpare) {
  CommonStalls stalls{Instant()};
  stalls.on_answer(0, StallReadiness::storm);
  const Instant latest(52s);
  EXPECT_FALSE(stalls.may_begin(all_stalls, latest, Instant(2s)));
  EXPECT_FALSE(stalls.may_begin(all_stalls, latest, Instant(26s)));
  EXPECT_TRUE(stalls.may_begin(all_stalls, latest, Instant(27s)));
}

TEST(CommonStalls, LateNewsOfAStormLengthensTheWait) {
  CommonStalls stalls{Instant()};
  const Instant latest(53s);
  EXPECT_FALSE(stalls.may_begin(all_stalls, latest, Instant(2s)));
  stalls.on_answer(0, StallReadiness::storm);
  EXPECT_FALSE(stalls.may_begin(all_stalls, latest, Instant(3s)));
  EXPECT_FALSE(stalls.may_begin(all_stalls, latest, Instant(27s)));
  EXPECT_TRUE(stalls.may_begin(all_stalls, latest, Instant(28s)));
}

TEST_F(Drain, StallsTheJobFourTimesAtMost) {
  start_with_one_rank({.timeout = 1h});
  EXPECT_EQ(fail_always(Ending::aborted, RetryPolicy::wait), 4);
}

TEST_F(Drain, BacksOffFourTimesAndReportsOnlyTheLastRefusal) {
  start_with_one_rank();
  EXPECT_EQ(fail_always(Ending::refused, RetryPolicy::wait), 5);
  EXPECT_THAT(completion().outcomes, SizeIs(1));
  const std::vector<Log> lines = take<Log>();
  for (const char* end : {"retrying in 0.1 s", "retrying in 0.8 s", "giving up"}) {
    const std::string line = std::string("rank 0: refused in its prepare phase: why; ") + end;
    EXPECT_THAT(lines, testing::Contains(Field(&Log::line, line)));
  }
}

TEST_F(Drain, WaitsForATransientObstacleUntilItsTimeout) {
  start_with_one_rank({.timeout = 20100ms});
  EXPECT_GT(fail_always(Ending::refused, RetryPolicy::wait), 90);
  const move::Completion end = completion();
  EXPECT_EQ(end.failure,
            "timed out after 20.1 s, waiting for rank 0: why; rank 0 still runs on n0");
  EXPECT_THAT(end.outcomes, SizeIs(1));
}

TEST_F(Drain, ATimeoutThatEndsARetryStillReportsTheLastRefusal) {
  start_with_one_rank({.timeout = 10s});
  end_move(0, Ending::refused, RetryPolicy::wait);
  pass(10s);
  const std::string reason = take<AbortMove>().at(0).reason;
  node.leaving.erase(0);
  task->on_move_ended({0, 0, destinations.at(0), 0, Ending::refused, reason}, false, now, now);
  advance();
  EXPECT_THAT(completion().outcomes, ElementsAre(Field(&move::Outcome::reason, "why")));
}

TEST_F(Drain, ATimeoutThatEndsTheFirstAttemptNamesTheKnownObstacle) {
  start_with_one_rank({.timeout = 1s});
  node.running.at(0).obstacle = "it has a child";
  pass(1s);
  const std::string reason = take<AbortMove>().at(0).reason;
  node.leaving.erase(0);
  task->on_move_ended({0, 0, destinations.at(0), 0, Ending::refused, reason}, false, now, now);
  advance();
  EXPECT_THAT(completion().outcomes, ElementsAre(Field(&move::Outcome::reason,
                                                       "timed out after 1 s, and it has a child")));
}

TEST_F(Drain, DoesNotWaitForALastingObstacle) {
  start_with_one_rank({.timeout = 1h});
  EXPECT_EQ(fail_always(Ending::refused, RetryPolicy::remove_obstacle), 5);
}

TEST_F(Drain, KeepsTheForkGateClosedFromAChildUntilTheFlush) {
  start();
  end_move(0, Ending::refused, RetryPolicy::wait, true);
  pass(400ms);
  const auto gate = Field(&RenewForkGate::rank, 0);
  EXPECT_THAT(take<RenewForkGate>(), ElementsAre(gate, gate));
  node.leaving[0].flushed = true;
  pass(400ms);
  EXPECT_THAT(take<RenewForkGate>(), IsEmpty());
}

TEST_F(Drain, CutsAllPrecopiesShortWhenTheTimeoutDrawsNear) {
  start({.timeout = 10s});
  node.leaving[0] = {.preparing = true, .precopying = true, .precopy = {{now, 1, 1000}}};
  pass(1s);
  EXPECT_THAT(take<SteerMove>(), testing::Each(steers(SteerMove::Kind::keep_waiting)));
  pass(2s);
  take<SteerMove>();
  pass(200ms);
  const auto cut = steers(SteerMove::Kind::cut_precopy_short);
  EXPECT_THAT(take<SteerMove>(), ElementsAre(cut, cut));
}

TEST_F(Drain, ACancellationAbortsItsMovesAndWaitsForThem) {
  start();
  task->cancel("cancelled");
  node.leaving[0] = node.leaving[1] = {.can_freeze = true};
  end_move(0, Ending::refused, RetryPolicy::try_elsewhere);
  EXPECT_THAT(take<AbortMove>(), SizeIs(2));
  EXPECT_THAT(take<SteerMove>(), IsEmpty());
  EXPECT_FALSE(task->done());
  end_move(1, Ending::committed);
  EXPECT_EQ(completion().failure, "cancelled; rank 0 still runs on n0");
}

TEST_F(Drain, IgnoresASurveyThatComesAfterItsCancellation) {
  root_answers = false;
  start();
  task->cancel("cancelled");
  answer();
  advance();
  EXPECT_THAT(take_started(), IsEmpty());
  EXPECT_THAT(completion().failure, HasSubstr("waiting for the root of the job to answer"));
}

TEST_F(Drain, TellsALackOfMemoryFromALackOfSlots) {
  memory_bytes = 9 * mebibyte;
  start_with_one_rank();
  pass(2s);
  EXPECT_THAT(completion().outcomes.at(0).reason, HasSubstr("the 9 MiB it needs"));
  for (NodeView& view : cluster_view.nodes) view.report.free_slots = 0;
  start();
  pass(2s);
  EXPECT_THAT(completion().outcomes.at(0).reason, HasSubstr("no room"));
}

TEST_F(Drain, WaitsForRoomForAsLongAsAPartitionLasts) {
  for (NodeView& view : cluster_view.nodes) view.in_touch = false;
  node.sees_every_rank = false;
  start();
  pass(30s);
  EXPECT_EQ(take<ReportProgress>().back().waiting_for, "nodes that are out of touch");
  EXPECT_FALSE(task->done());
}

TEST_F(Drain, AsksAFullNodeThatIsNamedOrStillBookedForTheRank) {
  for (NodeView& view : cluster_view.nodes) view.report.free_slots = 0;
  cluster_view.nodes[2].report.moves = {{.rank = 0, .destination = 2}};
  start_with_one_rank();
  EXPECT_EQ(destinations[0], 2U);
  node.leaving.clear();
  start({.only = {3}});
  EXPECT_EQ(destinations[0], 3U);
}

TEST_F(Drain, WaitsForMpiInitAndForAnotherOrdersMove) {
  node.running[0].stage = RankStage::started;
  node.leaving[1] = {};
  start();
  pass(200ms);
  EXPECT_EQ(take<ReportProgress>().back().waiting_for, "MPI_Init in rank 0");
  EXPECT_THAT(take<RequestPlacement>(), IsEmpty());
}

TEST_F(Drain, ARankThatWasExitingIsNoFailure) {
  start_with_one_rank();
  memory_bytes = 0;
  end_move(0, Ending::refused);
  pass(4s);
  node.running.clear();
  advance();
  EXPECT_THAT(take<AdvanceHandover>(), SizeIs(1));
}

TEST_F(Drain, ADryRunRecordsNothingAndHandsNothingOver) {
  start_with_one_rank({.dry_run = true});
  EXPECT_TRUE(take<StartTransfer>().at(0).plan.dry_run);
  end_move(0, Ending::planned);
  EXPECT_THAT(take<RecordOutcome>(), IsEmpty());
  EXPECT_EQ(completion().failure, "");
}

TEST_F(Drain, AnOrderToMoveTakesItsOwnRanksAndNamesThoseElsewhere) {
  start({}, {{1, 7}});
  EXPECT_THAT(take_started(), SizeIs(1));
  end_move(1, Ending::committed);
  EXPECT_THAT(completion().elsewhere, ElementsAre(7));
}

TEST_F(Drain, AnAmendmentAddsLossesAndKeepsWhatItLeavesOpen) {
  spec.accepted = {"a"};
  root_answers = false;
  start_with_one_rank({.only = {3}, .bytes_per_second = 5, .accepted = {"b"}});
  task->amend({.timeout = 50ms, .accepted = {"b", "c"}}, now);
  answer();
  perform();
  EXPECT_THAT(take<StartTransfer>().at(0).accepted, ElementsAre("a", "b", "c"));
  EXPECT_EQ(destinations[0], 3U);
  EXPECT_EQ(task->bytes_per_second(), 5U);
  EXPECT_EQ(task->deadline(), now + 50ms);
}

TEST_F(Drain, ADeadlineIsFreeOfTheLimitsOfEarlierAndLaterOrders) {
  const move::MoveOptions gentle{.only = {3}, .timeout = 1s, .bytes_per_second = 5};
  cluster_view.nodes[3].report.cordon = Cordon::draining;
  start_with_one_rank(gentle);
  task->amend({.deadline = 30s}, now);
  task->amend(gentle, now);
  pass(2s);
  EXPECT_FALSE(task->cancelled());
  EXPECT_EQ(task->bytes_per_second(), 0U);
  EXPECT_TRUE(node.leaving.contains(0));
}

TEST_F(Drain, AnOrderWithADeadlineKeepsItsOwnLimitsUntilANoticeComes) {
  start_with_one_rank({.bytes_per_second = 5, .deadline = 1h});
  task->amend({}, now);
  EXPECT_EQ(task->bytes_per_second(), 5U);
  task->amend({.deadline = 30s}, now);
  EXPECT_EQ(task->bytes_per_second(), 0U);
}

TEST_F(Drain, AGroupStaysTogetherWhereNoNodeIsEmpty) {
  for (NodeId id = 1; id < 4; ++id) cluster_view.nodes[id].report.ranks = {{id + 1}};
  start();
  EXPECT_NE(destinations.at(0), destinations.at(1));
  EXPECT_THAT(take<StartTransfer>(),
              testing::Each(Field(&StartTransfer::groups, testing::Each(SizeIs(1)))));
  node.leaving.clear();
  give_each_node_its_own_disks();
  start();
  EXPECT_EQ(destinations.at(0), destinations.at(1));
  EXPECT_THAT(take<StartTransfer>().at(0).groups, ElementsAre(SizeIs(2)));
}

TEST_F(Drain, AGroupInAStoreStaysTogetherEvenOnSharedDisks) {
  for (auto& [rank, report] : node.running) report.has_store = true;
  start({.only = {1}}, {{0}});
  EXPECT_THAT(completion().outcomes.at(0).reason, HasSubstr("--accept local-sharing"));
  start();
  EXPECT_THAT(take<StartTransfer>(),
              ElementsAre(Field(&StartTransfer::groups, ElementsAre(SizeIs(2)))));
}

TEST_F(Drain, RanksThatShareMemoryStayTogetherWhateverIsAccepted) {
  for (NodeId id = 1; id < 4; ++id) cluster_view.nodes[id].report.ranks = {{id + 1}};
  for (auto& [rank, report] : node.running) report.shares_memory = true;
  start({.only = {1}, .accepted = {"local-sharing"}}, {{0}});
  EXPECT_THAT(completion().outcomes.at(0).reason, HasSubstr("cannot be parted"));
  start({.accepted = {"local-sharing"}});
  EXPECT_THAT(take<StartTransfer>(),
              ElementsAre(Field(&StartTransfer::groups, ElementsAre(SizeIs(2)))));
}

TEST_F(Drain, ALateRankFollowsItsNeighbour) {
  start();
  end_move(0, Ending::committed);
  cluster_view.nodes[destinations.at(0)].report.ranks = {{0}};
  end_move(1, Ending::refused, RetryPolicy::wait);
  destinations.erase(1);
  pass(1s);
  EXPECT_EQ(destinations.at(1), destinations.at(0));
}

TEST_F(Drain, ARankThatMustWaitIsTriedAgainAfterItsNeighboursLongMove) {
  start();
  take_started();
  do {
    end_move(1, Ending::refused, RetryPolicy::wait);
    pass(5s);
  } while (!take_started().empty());
  end_move(0, Ending::committed);
  pass(1s);
  EXPECT_THAT(take_started(), SizeIs(1));
  end_move(1, Ending::refused, RetryPolicy::wait);
  pass(5s);
  EXPECT_THAT(take_started(), IsEmpty());
}

TEST_F(Drain, AGroupIsRetriedTogether) {
  give_each_node_its_own_disks();
  start();
  take_started();
  end_move(0, Ending::aborted, RetryPolicy::try_elsewhere);
  pass(1s);
  EXPECT_THAT(take_started(), IsEmpty());
  const NodeId failed = destinations.at(0);
  end_move(1, Ending::aborted, RetryPolicy::with_others);
  pass(1s);
  EXPECT_THAT(take_started(), SizeIs(2));
  EXPECT_NE(destinations.at(0), failed);
  EXPECT_EQ(destinations.at(0), destinations.at(1));
}

TEST_F(Drain, AGroupStallsTheJobFourTimesAtMostWhicheverRankFails) {
  give_each_node_its_own_disks();
  start({.timeout = 1h});
  Rank attempts = 0;
  for (; !task->done(); pass(1s), ++attempts) {
    end_move(attempts % 2, Ending::aborted, RetryPolicy::wait);
    end_move(1 - attempts % 2, Ending::aborted, RetryPolicy::with_others);
  }
  EXPECT_EQ(attempts, 4);
  EXPECT_THAT(take<Complete>().at(0).summary, HasSubstr("rank 1 did not move"));
}

TEST_F(Drain, AGroupWaitsForItsLastRankToStartMpi) {
  give_each_node_its_own_disks();
  node.running[1].stage = RankStage::started;
  start();
  pass(10s);
  EXPECT_THAT(take_started(), IsEmpty());
  node.running[1].stage = RankStage::initialized;
  advance();
  EXPECT_THAT(take_started(), SizeIs(2));
}

TEST_F(Drain, RefusesAtOnceToMovePartOfAGroupUnlessThatIsDeclared) {
  give_each_node_its_own_disks();
  start({.only = {1}}, {{0}});
  EXPECT_THAT(take_started(), IsEmpty());
  EXPECT_THAT(completion().outcomes.at(0).reason, HasSubstr("--accept local-sharing"));
  start({.only = {1}, .accepted = {"local-sharing"}}, {{0}});
  EXPECT_THAT(take_started(), SizeIs(1));
  node.leaving.clear();
  spec.independent_ranks = true;
  start({.only = {1}}, {{0}});
  EXPECT_THAT(take_started(), SizeIs(1));
}

TEST_F(Drain, ARefusalToPartOneGroupKeepsTheOrdersOtherGroupsToo) {
  give_each_node_its_own_disks();
  spec.first_nodes.push_back(1);
  node.running[2] = {2, 1, 0, RankStage::initialized};
  start({.only = {3}}, {{0, 2}});
  EXPECT_THAT(take_started(), IsEmpty());
  EXPECT_EQ(completion().failure, "ranks 0,2 still run on n0");
}

TEST_F(Drain, MovesNothingIfOnlyPartingWouldFit) {
  give_each_node_its_own_disks();
  for (NodeView& view : cluster_view.nodes) view.report.free_slots = 1;
  for (const bool dry_run : {false, true}) {
    start({.dry_run = dry_run});
    pass(3s);
    EXPECT_THAT(take_started(), IsEmpty());
    EXPECT_THAT(take<Complete>().at(0).summary, HasSubstr("room for all of ranks 0-1"));
  }
}

TEST_F(Drain, MovesNothingIfOnlySomeRanksFit) {
  for (NodeView& view : cluster_view.nodes) view.report.free_slots = view.report.node == 1 ? 1 : 0;
  start();
  pass(3s);
  EXPECT_THAT(take_started(), IsEmpty());
  EXPECT_THAT(take<Complete>().at(0).summary, HasSubstr("no room"));
}

TEST_F(Drain, CallsItsOtherMovesOffBesideALastingObstacle) {
  start();
  while (!task->done()) {
    node.leaving.at(1) = {.can_freeze = true};
    end_move(0, Ending::refused, RetryPolicy::remove_obstacle);
    ASSERT_THAT(take<AbortMove>(), ElementsAre(Field(&AbortMove::rank, 1)));
    end_move(1, Ending::refused, RetryPolicy::with_others);
    pass(1s);
  }
  EXPECT_THAT(take<SteerMove>(), testing::Not(testing::Contains(steers(SteerMove::Kind::freeze))));
  EXPECT_EQ(take<Complete>().at(0).summary, "ranks 0-1 still run on n0; rank 0 did not move: why");
}

TEST_F(Drain, FreezesNoRankWhileAnotherWaitsForItsNextDestination) {
  start();
  node.leaving[0] = {.can_freeze = true};
  end_move(1, Ending::refused, RetryPolicy::try_later);
  EXPECT_THAT(take<SteerMove>(), IsEmpty());
  pass(200ms);
  node.leaving.at(1) = {.can_freeze = true};
  take<SteerMove>();
  advance();
  EXPECT_THAT(take<SteerMove>(), SizeIs(2));
}

TEST_F(Drain, FreezesNoRankBetweenTheFailureOfAnotherTransferAndItsReport) {
  for (const bool is_ranks_fault : {true, false}) {
    node.leaving.clear();
    start();
    transfer::Source source({.destination = 1}, {{{.rank = 1}}}, {}, now);
    const move::Failure failure{"why", RetryPolicy::try_later};
    is_ranks_fault ? source.drop(1, failure, now) : source.abort(failure, now);
    node.leaving = {{0, {.can_freeze = true}}, {1, state_of(source, 1)}};
    advance();
    EXPECT_THAT(take<SteerMove>(), IsEmpty()) << is_ranks_fault;
  }
}

TEST_F(Drain, NeverGivesUpForALostRaceOrADrainedDestination) {
  for (const RetryPolicy policy : {RetryPolicy::free_slot, RetryPolicy::undrain}) {
    node.leaving.clear();
    start_with_one_rank();
    EXPECT_GT(fail_always(Ending::aborted, policy), 100);
    EXPECT_FALSE(task->done());
  }
}

TEST_F(Drain, DoesNotCountAnAbortInThePrecopyAsAStall) {
  failing_phase = MovePhase::precopy;
  start_with_one_rank({.timeout = 1h});
  EXPECT_GT(fail_always(Ending::aborted, RetryPolicy::wait), 100);
}

TEST_F(Drain, MeasuresTheLinkOfAFullNodeBeforeThePrecopy) {
  node.has_spare_cpus = [] { return false; };
  start_with_one_rank({.only = {1}});
  node.leaving[0] = {.preparing = true, .awaits_method = true, .memory_bytes = 1024 * mebibyte};
  advance();
  advance();
  EXPECT_THAT(take<MeasureLink>(), SizeIs(1));
  EXPECT_THAT(take<SteerMove>(), IsEmpty());
  node.leaving[0].link_bytes_per_second = 1e9;
  advance();
  EXPECT_THAT(take<SteerMove>(), ElementsAre(steers(SteerMove::Kind::allow_precopy)));
}

TEST_F(Drain, IsHeldUpUntilAnAttemptHasBeenPrepared) {
  start_with_one_rank({.deadline = 100s});
  EXPECT_TRUE(task->is_held_up());
  end_move(0, Ending::refused, RetryPolicy::wait);
  EXPECT_TRUE(task->is_held_up());
  pass(5s);
  ASSERT_TRUE(node.leaving.contains(0));
  EXPECT_TRUE(task->is_held_up());
  node.leaving[0].precopying = true;
  advance();
  EXPECT_FALSE(task->is_held_up());
}

TEST_F(Drain, RepeatsOnlyAProbeThatWouldMakeItFreezeEarly) {
  memory_bytes = 1000 * mebibyte;
  cluster_view.nodes[1].report.free_memory_bytes = 4 * memory_bytes;
  const auto count_probes = [&](Duration deadline, double first_rate) {
    node.leaving.clear();
    actions.clear();
    start_with_one_rank({.only = {1}, .deadline = deadline});
    node.leaving[0] = {.can_freeze = true, .has_destination_answered = true};
    for (const double rate : {first_rate, 1e9}) {
      advance();
      task->on_probe(node.leaving[0].destination, PathRate{rate});
    }
    pass(1s);
    return take<ProbePath>().size();
  };
  EXPECT_EQ(count_probes(60s, 1e9), 1);
  EXPECT_EQ(count_probes(10s, 1e6), 1);
  EXPECT_EQ(count_probes(60s, 1e6), 2);
  EXPECT_THAT(take<WarnOfLateness>(), IsEmpty());
  EXPECT_THAT(take<SteerMove>(), testing::Not(testing::Contains(steers(SteerMove::Kind::freeze))));
}

// The first probe says that 1000 MiB take 1000 s, and the node has 100.
class LateDrain : public Drain {
 protected:
  LateDrain() {
    spec.auto_drain_config.late_signal = 10;
    memory_bytes = 1000 * mebibyte;
    cluster_view.nodes[1].report.free_memory_bytes = 4 * memory_bytes;
    start_with_one_rank({.only = {1}, .deadline = 100s});
    node.leaving[0] = {.can_freeze = true, .has_destination_answered = true};
    advance();
    task->on_probe(node.leaving[0].destination, PathRate{mebibyte});
    pass(1s);
  }

  std::vector<int> take_signals() {
    std::vector<int> signals;
    for (const WarnOfLateness& warning : take<WarnOfLateness>()) signals.push_back(warning.signal);
    return signals;
  }
};

TEST_F(LateDrain, LeavesWithoutASignalIfItsStreamsAreFastEnough) {
  EXPECT_THAT(take<MeasureLink>(), ElementsAre(Field(&MeasureLink::bytes_max, 50 * mebibyte)));
  node.leaving[0].link_bytes_per_second = 12 * mebibyte;
  pass(1s);
  EXPECT_THAT(take<SteerMove>(), testing::Contains(steers(SteerMove::Kind::freeze)));
  EXPECT_THAT(take_signals(), ElementsAre(0));
}

TEST_F(LateDrain, SignalsAndRunsOnIfItsStreamsAreTooSlow) {
  node.leaving[0].link_bytes_per_second = 8 * mebibyte;
  pass(1s);
  EXPECT_THAT(take_signals(), ElementsAre(0, 10));
  pass(97s);
  EXPECT_THAT(take<SteerMove>(), testing::Each(steers(SteerMove::Kind::keep_waiting)));
  pass(2s);
  EXPECT_THAT(take<SteerMove>(), testing::Contains(steers(SteerMove::Kind::freeze)));
}

TEST_F(LateDrain, SignalsAfterAFifthOfItsTimeIfItsStreamsGiveNoAnswer) {
  pass(18s);
  EXPECT_THAT(take_signals(), ElementsAre(0));
  pass(2s);
  EXPECT_THAT(take_signals(), ElementsAre(10));
}

TEST_F(Drain, SkipsThePrecopyOfAFullNodeWhoseCpusLimitTheCopy) {
  node.has_spare_cpus = [] { return false; };
  node.cpus = 4;
  start_with_one_rank({.only = {1}});
  node.leaving[0] = {.preparing = true,
                     .link_bytes_per_second = 4e9,
                     .awaits_method = true,
                     .memory_bytes = 1024 * mebibyte,
                     .cpu_seconds_per_byte = 0.5e-9};
  advance();
  EXPECT_THAT(take<SteerMove>(), ElementsAre(steers(SteerMove::Kind::skip_precopy)));
  node.leaving[0].link_bytes_per_second = 1e9;
  advance();
  EXPECT_THAT(take<SteerMove>(), ElementsAre(steers(SteerMove::Kind::allow_precopy)));
}

TEST_F(Drain, SkipsThePrecopyOfAFullNodeIfTheAgentsShareLimitsTheCopy) {
  node.has_spare_cpus = [] { return false; };
  node.cpus = 15;
  node.can_raise_cpu_share = false;
  start_with_one_rank({.only = {1}});
  node.leaving[0] = {.preparing = true,
                     .link_bytes_per_second = 0.6e9,
                     .awaits_method = true,
                     .memory_bytes = 1024 * mebibyte,
                     .cpu_seconds_per_byte = 1e-9};
  advance();
  EXPECT_THAT(take<SteerMove>(), ElementsAre(steers(SteerMove::Kind::skip_precopy)));
  node.leaving[0].link_bytes_per_second = 0.1e9;
  advance();
  EXPECT_THAT(take<SteerMove>(), ElementsAre(steers(SteerMove::Kind::allow_precopy)));
}

// Four ranks of 1 GiB on four CPUs, with a slow link.
class FullNode : public Drain {
 protected:
  FullNode() {
    spec.first_nodes = {0, 0, 0, 0};
    for (NodeView& view : cluster_view.nodes) view.report.free_slots = 4;
    for (const Rank rank : {2, 3}) node.running[rank] = {rank, 0, 0, RankStage::initialized};
    for (NodeView& view : cluster_view.nodes) view.report.free_memory_bytes = 8192 * mebibyte;
    node.has_spare_cpus = [] { return false; };
    node.cpus = 4;
    memory_bytes = 1024 * mebibyte;
  }

  bool takes_waves(move::Method method = move::Method::automatic) {
    node.leaving.clear();
    actions.clear();
    start({.only = {1}, .method = method});
    for (const Rank rank : {0, 1, 2, 3}) {
      node.leaving.at(rank) = {.preparing = true,
                               .link_bytes_per_second = 0.3e9,
                               .destination = 1,
                               .awaits_method = true,
                               .memory_bytes = memory_bytes,
                               .cpu_seconds_per_byte = 2e-9,
                               .needs_local_files = have_own_disks};
    }
    advance();
    if (have_own_disks) return !take<CloseGate>().empty();
    EXPECT_THAT(take<CloseGate>(), IsEmpty());
    return std::ranges::count(take<SteerMove>(), SteerMove::Kind::release, &SteerMove::kind) > 0;
  }

  bool have_own_disks = false;
};

TEST_F(FullNode, TakesWavesOnlyIfItsLinkIsKnownToBeSlow) {
  EXPECT_TRUE(takes_waves());
  node.can_raise_cpu_share = false;
  EXPECT_FALSE(takes_waves());
  node.link_limit = 12e9;
  EXPECT_FALSE(takes_waves());
  node.link_limit = 1e9;
  EXPECT_TRUE(takes_waves());
}

TEST_F(FullNode, TakesWavesWithLocalFilesOnlyOnRequest) {
  give_each_node_its_own_disks();
  have_own_disks = true;
  for (const bool are_independent : {false, true}) {
    spec.independent_ranks = are_independent;
    EXPECT_FALSE(takes_waves());
    EXPECT_TRUE(takes_waves(move::Method::waves));
  }
}

TEST_F(FullNode, EndsItsWavesAtANotice) {
  ASSERT_TRUE(takes_waves());
  node.leaving.at(3).flushed = true;
  task->amend({.deadline = 1000s}, now);
  advance();
  EXPECT_THAT(take<AbortMove>(), SizeIs(4));
}

TEST_F(FullNode, OpensItsGatesWhenTheJobEnds) {
  give_each_node_its_own_disks();
  have_own_disks = true;
  ASSERT_TRUE(takes_waves(move::Method::waves));
  task->on_gate_closed("");
  task->on_job_end();
  advance();
  EXPECT_THAT(take<OpenGate>(), SizeIs(1));
  EXPECT_THAT(take<AbortMove>(), SizeIs(4));
}

TEST_F(Drain, TakesNoRankFromAWholeGroupForALateRecall) {
  const Recall recall{.is_gated = true};
  for (const bool is_parted : {false, true}) {
    if (is_parted) node.parted = node.awaiting_group = {1};
    task.emplace(spec, 0, std::vector<Rank>{1}, recall.options_for(2), now);
    task->serve_recall(recall);
    advance();
    EXPECT_THAT(take_started(), SizeIs(is_parted ? 1 : 0));
  }
}

TEST_F(Drain, SkipsThePrecopyOnAVerySlowNodeUnlessTheRanksKeepTheirCpus) {
  node.known_slowdown = 0.9;
  start_with_one_rank();
  node.leaving[0].awaits_method = true;
  advance();
  EXPECT_THAT(take<SteerMove>(), ElementsAre(steers(SteerMove::Kind::skip_precopy)));
  node.leaving[0].keeps_its_cpus = true;
  advance();
  EXPECT_THAT(take<SteerMove>(), ElementsAre(steers(SteerMove::Kind::allow_precopy)));
}

TEST_F(Drain, TriesUntilItsDeadline) {
  start_with_one_rank({.deadline = 50s});
  const Instant began = now;
  fail_always(Ending::aborted, RetryPolicy::try_elsewhere);
  EXPECT_TRUE(task->done());
  EXPECT_GE(now, began + 50s);
}

TEST_F(Drain, OversubscribesOnRequestOrBeforeADeadlineAsFarAsMemoryAllows) {
  for (NodeView& view : cluster_view.nodes) view.report.free_slots = 0;
  for (const auto& options : {move::MoveOptions{.oversubscribe = true}, {.deadline = 30s}}) {
    node.leaving.clear();
    memory_bytes = 9 * mebibyte;
    start_with_one_rank(options);
    EXPECT_THAT(take_started(), IsEmpty());
    memory_bytes = mebibyte;
    pass(200ms);
    EXPECT_TRUE(take_started().at(0).oversubscribes);
  }
}

TEST_F(Drain, WarnsAtOnceIfOnlyWhatItsRanksContainMakesItLate) {
  for (const std::uint32_t threads : {3U, 5'000U}) {
    node.leaving.clear();
    node.contents = [threads](Rank) { return RankContents{1, threads, 20}; };
    start_with_one_rank({.only = {1}, .deadline = 8s});
    for (const ProbePath& probe : take<ProbePath>())
      task->on_probe(probe.node, PathRate{1000 * mebibyte});
    advance();
    EXPECT_EQ(take<WarnOfLateness>().size(), threads > 3 ? 1U : 0U);
  }
}

TEST_F(Drain, RisksTheMemoryOfItsSourceOnlyBeforeADeadline) {
  for (const auto& options : {move::MoveOptions{}, {.deadline = 90s}}) {
    node.leaving.clear();
    start_with_one_rank(options);
    fail_always(Ending::refused, RetryPolicy::wait_for_turn);
    const std::vector<StartTransfer> starts = take<StartTransfer>();
    EXPECT_THAT(starts.at(0).accepted, IsEmpty());
    EXPECT_EQ(starts.at(1).accepted.empty(), !options.deadline);
  }
}

TEST_F(Drain, RisksPeaksOnlyBeforeADeadlineAndWhenEveryNodeHasRefused) {
  for (const auto& options : {move::MoveOptions{}, {.deadline = 90s}}) {
    node.leaving.clear();
    start_with_one_rank(options);
    fail_always(Ending::refused, RetryPolicy::make_room);
    std::set<NodeId> refused;
    bool has_risked = false;
    for (const StartTransfer& start : take<StartTransfer>()) {
      const bool is_asked_again = !refused.insert(start.plan.destination).second;
      EXPECT_EQ(std::ranges::count(start.accepted, "peak-memory") == 1, is_asked_again);
      has_risked |= is_asked_again;
    }
    EXPECT_EQ(has_risked, options.deadline.has_value());
    EXPECT_EQ(task->done(), !options.deadline);
  }
}

TEST_F(Drain, AsksAgainIfARankHasArrivedMeanwhile) {
  give_each_node_its_own_disks();
  root_answers = false;
  start_with_one_rank();
  node.running[1] = {1, 2, 0, RankStage::initialized};
  answer();
  advance();
  EXPECT_THAT(take_started(), IsEmpty());
  EXPECT_THAT(request.groups.at(0).ranks, SizeIs(2));
}

}  // namespace
}  // namespace ferry::protocol::drain
