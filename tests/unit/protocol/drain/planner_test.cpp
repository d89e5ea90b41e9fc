#include "protocol/drain/planner.h"

#include <gmock/gmock.h>

#include "base/bytes.h"
#include "base/overloaded.h"

namespace ferry::protocol::drain {
namespace {

using move::Method;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Stage = move::TwinProgress::Stage;

constexpr std::uint64_t state_bytes = 1'500'000'000;
constexpr double link_speed = 1.25e9;
constexpr Duration copy_time = 1200ms;

RankProfiles equal_ranks(Rank count, double slack = 0, double log_bytes_per_second = 1e6) {
  RankProfiles ranks;
  for (Rank rank = 0; rank < count; ++rank)
    ranks[rank] = {state_bytes, state_bytes, log_bytes_per_second, 100, slack, 1};
  return ranks;
}

// Plays the planner's driver: each snapshot takes one copy time, and twins gain at a fixed rate.
struct PlannedDrain {
  explicit PlannedDrain(const RankProfiles& ranks, Method method = Method::automatic,
                        std::uint32_t cpus = 8)
      : planner(method, ranks, cpus, cpus > ranks.size()) {
    for (const auto& [rank, profile] : ranks) input.twins[rank] = {};
  }

  bool step() {
    now += 100ms;
    input.pace.length += 100ms;
    input.pace.computed += now <= snapshot_ends ? computed_beside_snapshot : 100ms;
    for (auto& [rank, twin] : input.twins) {
      twin.lag -= std::min(twin.lag, gain_per_step);
      if (twin.stage == Stage::starting && now >= snapshot_ends) twin = {stage_reached, first_lag};
    }
    const bool may_freeze = planner.advance(input, now);
    for (const PlannerAction& action : planner.take_actions()) perform(action);
    return may_freeze;
  }

  void perform(const PlannerAction& action) {
    std::visit(Overloaded{[&](MeasureLink) { input.link_bytes_per_second = link_speed; },
                          [&](const StartTwin& twin_start) {
                            EXPECT_GE(now, snapshot_ends) << "two snapshots at once";
                            snapshot_ends = now + snapshot_time;
                            input.twins.at(twin_start.rank).stage = Stage::starting;
                            rates.push_back(twin_start.plan.bytes_per_second);
                            started.push_back(twin_start.rank);
                          },
                          [&](const EndReplay& end) { limits[end.rank] = end.limits; },
                          [&](const Explanation& it) { log += it.text + "\n"; }},
               action);
  }

  // Until the ranks may freeze. Returns how long that took.
  Duration run() {
    while (!step()) {
      if (now > Instant() + 100s) throw std::runtime_error("the planner never ends: " + log);
    }
    return now - Instant();
  }

  Planner planner;
  PlannerInput input{.free_memory_bytes = [] { return std::uint64_t{1} << 36; }};
  std::vector<std::uint64_t> rates;
  Duration snapshot_time = copy_time;
  Duration first_lag = copy_time;
  Duration gain_per_step{};
  Duration computed_beside_snapshot = 100ms;  // of a step
  Stage stage_reached = Stage::running;
  Instant now, snapshot_ends;
  std::vector<Rank> started;
  std::map<Rank, move::ReplayLimits> limits;
  std::string log;
};

TEST(Planner, LeavesOneRankWithoutATwinAndDoesNotWaitIfThereIsNoSlack) {
  PlannedDrain drain(equal_ranks(4));
  EXPECT_LT(drain.run(), 3 * copy_time + 500ms);
  EXPECT_THAT(drain.started, ElementsAre(2, 1, 0));
  EXPECT_EQ(drain.limits.size(), 3);
  EXPECT_GT(drain.limits[0].twin, copy_time);
}

TEST(Planner, GivesEveryRankWithSlackATwinAndWaitsUntilAllAreLevel) {
  PlannedDrain drain(equal_ranks(4, 0.25));
  drain.gain_per_step = 33ms;
  drain.run();
  EXPECT_EQ(drain.started.size(), 4);
  for (const auto& [rank, twin] : drain.input.twins) EXPECT_LE(twin.lag, 40ms);
}

TEST(Planner, StopsWaitingForTwinsThatDoNotCatchUp) {
  PlannedDrain drain(equal_ranks(4, 0.25));
  EXPECT_LT(drain.run(), 4 * copy_time + 3s);
  EXPECT_THAT(drain.log, HasSubstr("do not catch up"));
}

TEST(Planner, FreezesBeforeASlowTwinHasFallenFarBehind) {
  PlannedDrain drain(equal_ranks(1), Method::replay);
  drain.first_lag = 50ms;
  drain.gain_per_step = -80ms;
  drain.run();
  EXPECT_LT(drain.input.twins.at(0).lag, 500ms);
  EXPECT_GT(drain.limits.at(0).twin, 5 * drain.input.twins.at(0).lag);
}

TEST(Planner, WaitsForATwinThatFallsALittleBehindAtFirst) {
  PlannedDrain drain(equal_ranks(1), Method::replay);
  drain.gain_per_step = -100ms;
  while (drain.input.twins.at(0).lag < copy_time + 500ms) ASSERT_FALSE(drain.step());
  drain.gain_per_step = 100ms;
  drain.run();
  EXPECT_LE(drain.input.twins.at(0).lag, 40ms);
}

TEST(Planner, AddsTheLastTwinIfTheOthersCatchUpUnexpectedly) {
  PlannedDrain drain(equal_ranks(4));
  drain.gain_per_step = 100ms;
  drain.run();
  EXPECT_THAT(drain.started, ElementsAre(2, 1, 0, 3));
}

TEST(Planner, GivesALoneRankATwinOnlyIfItHasSlack) {
  PlannedDrain busy(equal_ranks(1));
  busy.run();
  EXPECT_THAT(busy.started, IsEmpty());
  EXPECT_FALSE(busy.input.link_bytes_per_second);
  PlannedDrain waiting(equal_ranks(1, 0.3));
  waiting.run();
  EXPECT_THAT(waiting.started, ElementsAre(0));
}

TEST(Planner, StartsNoTwinIfTheLogsWouldFillTheLink) {
  PlannedDrain drain(equal_ranks(4, 0, 250e6));
  drain.run();
  EXPECT_THAT(drain.started, IsEmpty());
  EXPECT_THAT(drain.log, HasSubstr("no room for logs"));
}

TEST(Planner, StartsNoTwinBesideARankThatTakesMostOfTheFreeze) {
  RankProfiles ranks = equal_ranks(2);
  ranks[1].dirty_bytes /= 20;
  PlannedDrain drain(ranks);
  drain.run();
  EXPECT_THAT(drain.started, IsEmpty());
}

TEST(Planner, FreezesTheRankThatNoTwinCanFollowAndReplaysTheRest) {
  RankProfiles ranks = equal_ranks(4);
  ranks[1].replay_obstacle = "threads";
  PlannedDrain drain(ranks);
  drain.run();
  EXPECT_THAT(drain.started, ElementsAre(3, 2, 0));
}

TEST(Planner, ForcesNoTwinOnARankWithoutALane) {
  RankProfiles ranks = equal_ranks(3);
  ranks[2].has_lane_for_twin = false;
  PlannedDrain drain(ranks, Method::replay);
  drain.run();
  EXPECT_THAT(drain.started, ElementsAre(0, 1));
}

TEST(Planner, StartsNoTwinWithoutMemoryForTheLogAndTheReserve) {
  for (const Method method : {Method::automatic, Method::replay}) {
    PlannedDrain drain(equal_ranks(4), method);
    drain.input.free_memory_bytes = [] { return 260 * mebibyte; };
    drain.run();
    EXPECT_THAT(drain.started, IsEmpty());
    EXPECT_THAT(drain.log, HasSubstr("260 MiB are free"));
  }
}

std::vector<move::TwinPlan> first_plans(Rank ranks, std::uint64_t free_bytes) {
  PlannedDrain drain(equal_ranks(ranks), Method::automatic, ranks + 1);
  drain.input.free_memory_bytes = [=] { return free_bytes; };
  drain.step();
  drain.planner.advance(drain.input, drain.now);
  std::vector<move::TwinPlan> plans;
  std::uint64_t needed = 256 * mebibyte;
  for (const PlannerAction& action : drain.planner.take_actions()) {
    if (const auto* twin_start = std::get_if<StartTwin>(&action)) plans.push_back(twin_start->plan);
  }
  for (const move::TwinPlan& plan : plans) needed += plan.buffer_bytes + plan.log_bytes;
  EXPECT_LE(needed, free_bytes);
  return plans;
}

TEST(Planner, GivesASnapshotOnlyTheMemoryThatIsFree) {
  const std::vector<move::TwinPlan> plans = first_plans(4, state_bytes);
  ASSERT_EQ(plans.size(), 1);
  EXPECT_GT(plans[0].buffer_bytes, state_bytes / 2);
}

TEST(Planner, TakesSeveralSnapshotsOfManyRanksAtOnceIfTheyFit) {
  EXPECT_EQ(first_plans(15, 10 * state_bytes).size(), 1);
  EXPECT_EQ(first_plans(64, 10 * state_bytes).size(), 4);
  EXPECT_EQ(first_plans(64, 3 * state_bytes).size(), 2);
}

TEST(Planner, StartsNoMoreTwinsAfterTheFirstHasFailed) {
  PlannedDrain drain(equal_ranks(4));
  drain.stage_reached = Stage::failed;
  drain.run();
  EXPECT_EQ(drain.started.size(), 1);
}

TEST(Planner, AlwaysLeavesTimeToCopyEveryRank) {
  for (Duration timeout = 6s; timeout < 30s; timeout += 500ms) {
    PlannedDrain drain(equal_ranks(4, 0.2));
    drain.gain_per_step = 15ms;
    drain.input.due = Instant() + timeout;
    const Duration until_freeze = drain.run();
    Duration waits{};
    for (const auto& [rank, limits] : drain.limits)
      waits = std::max(waits, limits.next_call + limits.twin);
    EXPECT_LT(until_freeze + waits + 4 * copy_time, timeout) << drain.log;
    EXPECT_TRUE(timeout < 20s || drain.started.size() == 4);
  }
}

TEST(Planner, KeepsTheTwinsRunningWhileOtherMovesAreNotReady) {
  PlannedDrain drain(equal_ranks(4));
  drain.input.must_wait = true;
  for (int step = 0; step < 100; ++step) EXPECT_FALSE(drain.step());
  EXPECT_THAT(drain.limits, IsEmpty());
  drain.input.must_wait = false;
  EXPECT_TRUE(drain.step());
  EXPECT_EQ(drain.limits.size(), 3);
}

TEST(Planner, GoesOnWhenTheMoveThatMeasuresTheLinkEnds) {
  PlannedDrain drain(equal_ranks(4));
  drain.step();
  drain.input.link_bytes_per_second.reset();
  drain.input.twins.erase(0);
  drain.run();
  EXPECT_THAT(drain.started, ElementsAre(2, 1));
}

TEST(Planner, LeavesAVerySlowNodeAtOnce) {
  PlannedDrain drain(equal_ranks(4));
  drain.input.pace.slowdown = 0.75;
  EXPECT_EQ(drain.run(), 100ms);
  EXPECT_THAT(drain.log, HasSubstr("no replay: the job loses 75%"));
}

TEST(Planner, DoesNotWaitForTwinsOnASlowNode) {
  PlannedDrain drain(equal_ranks(4, 0.25));
  drain.input.pace.slowdown = 0.3;
  drain.gain_per_step = 20ms;
  EXPECT_LT(drain.run(), 4 * copy_time + 500ms);
  EXPECT_GE(drain.started.size(), 3);
}

TEST(Planner, CountsTheCpuTimeOfSendingOnAFullNode) {
  PlannedDrain cheap(equal_ranks(4), Method::automatic, 4);
  cheap.input.cpu_seconds_per_byte = 0.4e-9;
  cheap.run();
  EXPECT_EQ(cheap.started.size(), 3);
  PlannedDrain dear(equal_ranks(4), Method::automatic, 4);
  dear.input.cpu_seconds_per_byte = 2e-9;
  dear.run();
  EXPECT_THAT(dear.started, IsEmpty());
}

TEST(Planner, StartsNoMoreTwinsOnceASnapshotHasCostMoreThanItsCopy) {
  RankProfiles ranks = equal_ranks(4);
  for (auto& [rank, profile] : ranks) profile.memory_bytes = state_bytes;
  PlannedDrain dear(ranks, Method::automatic, 4);
  dear.computed_beside_snapshot = 30ms;
  dear.snapshot_time = 2 * copy_time;
  dear.run();
  EXPECT_EQ(dear.started.size(), 1);
  EXPECT_THAT(dear.log, HasSubstr("would cost the job more"));
  PlannedDrain bearable(ranks, Method::automatic, 4);
  bearable.computed_beside_snapshot = 50ms;
  bearable.run();
  EXPECT_EQ(bearable.started.size(), 3);
}

TEST(Planner, WaitsLongerForALateTwinIfItsCopyWouldTakeLong) {
  RankProfiles ranks = equal_ranks(4);
  for (auto& [rank, profile] : ranks)
    profile.dirty_bytes = profile.snapshot_bytes = 15 * state_bytes;
  PlannedDrain drain(ranks);
  drain.run();
  EXPECT_GT(drain.limits.at(0).twin, 7s);
}

TEST(Planner, ObeysTheMethod) {
  PlannedDrain forced(equal_ranks(1), Method::replay);
  forced.run();
  EXPECT_THAT(forced.started, ElementsAre(0));
  PlannedDrain forbidden(equal_ranks(4), Method::precopy);
  forbidden.run();
  EXPECT_THAT(forbidden.started, IsEmpty());
}

TEST(Planner, LeavesRoomOnTheLinkForFrequentMessages) {
  RankProfiles ranks = equal_ranks(4, 0, 40e6);
  PlannedDrain quiet(ranks);
  quiet.run();
  EXPECT_THAT(quiet.rates, ElementsAre(0, 0, 0));
  for (auto& [rank, profile] : ranks) profile.completions_per_second = 40'000;
  PlannedDrain busy(ranks);
  busy.run();
  EXPECT_THAT(busy.rates, ElementsAre(902'500'000, 902'500'000, 902'500'000));
}

TEST(Planner, BeginsEachStallWhenOtherNodesAllowIt) {
  PlannedDrain drain(equal_ranks(4));
  std::uint32_t allowed = 1;
  drain.input.may_stall = [&](std::uint32_t stall, Instant) { return stall <= allowed; };
  const auto steps_without_freeze = [&] {
    for (int step = 0; step < 100; ++step) EXPECT_FALSE(drain.step());
  };
  steps_without_freeze();
  EXPECT_EQ(drain.started.size(), 1);
  allowed = 3;
  steps_without_freeze();
  EXPECT_EQ(drain.started.size(), 3);
  allowed = UINT32_MAX;
  EXPECT_TRUE(drain.step());
}

}  // namespace
}  // namespace ferry::protocol::drain
