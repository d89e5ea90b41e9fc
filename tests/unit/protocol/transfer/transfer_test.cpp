// What users are told of a transfer's ranks, and the cases that random faults seldom or never meet.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/overloaded.h"
#include "protocol/transfer/destination.h"
#include "protocol/transfer/source.h"

namespace ferry::protocol::transfer {
namespace {

using move::Ending;
using enum move::RetryPolicy;

// Ranks 0 and 1 are one group, and rank 2 is another. All work is done at once, unless it is held.
class Transfer : public testing::Test {
 protected:
  void settle() {
    for (bool has_acted = true; std::exchange(has_acted, false);) {
      source.proceed(now);
      for (const auto& action : source.take_actions()) has_acted = true, at_source(action);
      if (!destination) continue;
      for (const auto& action : destination->take_actions())
        has_acted = true, at_destination(action);
    }
  }

  void at_source(const Source::Action& action) {
    std::visit(Overloaded{[&](const Send& send) { deliver(send.message); },
                          [&](Source::Work work) { work_at_source(work); },
                          [&](Source::Poll) { source.on_polled(now); },
                          [&](Source::SendCargo) { source.on_cargo_sent(now); },
                          [&](move::Source::OpenStreams) {
                            source.on_streams_open(now);
                            destination->on_streams_open(now);
                          },
                          [&](const Source::Retire& retire) { retired = retire.ranks; },
                          [](const auto&) {}},
               action);
  }

  void work_at_source(Source::Work work) {
    if (work.step == Source::Step::inspect)
      return source.on_inspected({work.rank, {}, Bytes(requirement_bytes)}, now);
    if (work.step == Source::Step::flush) return source.on_flushed(work.rank, 2, 4, now);
    source.on_done(work, now);
  }

  void deliver(const Message& message) {
    ++messages;
    largest_message = std::max(largest_message, encode(message).size());
    if (destination) return destination->receive(0, message, now);
    ASSERT_TRUE(opens_transfer(message, 3));
    destination.emplace(move::Destination::Plan{message.id}, message, move::Timing{}, now);
  }

  void at_destination(const Destination::Action& action) {
    std::visit(
        Overloaded{[&](const Send& send) {
                     ++messages;
                     if (ran.empty() || !is_cut_by_the_run) source.receive(1, send.message, now);
                   },
                   [&](const Destination::Book&) { destination->on_booked(now); },
                   [&](const Destination::BookExtras&) { destination->on_prepared({}, now); },
                   [&](Destination::Work work) { work_at_destination(work); },
                   [&](const Destination::StopJob&) { has_stopped_job = true; },
                   [](const auto&) {}},
        action);
  }

  void work_at_destination(Destination::Work work) {
    if (work.step == held_step && work.rank == 1) return;
    if (work.step == Destination::Step::publish)
      return destination->on_published(work.rank, false, now);
    if (work.step != Destination::Step::run) return destination->on_done(work, now);
    ran.push_back(work.rank);
    destination->on_released(now);
    destination->on_running(work.rank, 0, now);
  }

  void run_until_rank_1_is_in(Destination::Step step) {
    held_step = step;
    settle();
  }

  Instant now;
  Source source{{.id = {1, 1}, .destination = 1}, {{{0, 3}, {1, 5}}, {{2, 7}}}, {}, now};
  std::optional<Destination> destination;
  std::optional<Destination::Step> held_step;
  std::size_t requirement_bytes = 0;
  bool is_cut_by_the_run = false;
  std::vector<Rank> ran;
  std::vector<Rank> retired;
  bool has_stopped_job = false;
  std::size_t messages = 0;
  std::size_t largest_message = 0;
};

TEST_F(Transfer, RaisesEachRanksOwnEpochAndCountsEveryMessageOnce) {
  settle();
  std::size_t counted = 0;
  for (const Rank rank : {0, 1, 2}) {
    EXPECT_TRUE(source.has_ended(rank) && source.outcome(rank).arrived());
    EXPECT_EQ(source.outcome(rank).epoch, 4 + 2 * rank);
    counted += source.outcome(rank).control_messages;
  }
  EXPECT_EQ(counted, messages + 12);  // and four markers for each rank
}

TEST_F(Transfer, SpreadsLargeRequirementsOverSeveralMessages) {
  requirement_bytes = 8 * mebibyte;
  settle();
  EXPECT_LT(largest_message, 16 * mebibyte);
  EXPECT_EQ(destination->needs(2).requirements.size(), requirement_bytes);
  EXPECT_EQ(ran.size(), 3);
}

TEST_F(Transfer, AFailedRankKeepsItsGroupAndNoOther) {
  run_until_rank_1_is_in(Destination::Step::receive);
  destination->drop(1, {"killed", try_elsewhere}, now);
  settle();
  EXPECT_EQ(source.outcome(1).reason, "killed");
  EXPECT_EQ(source.outcome(1).retry_policy, try_elsewhere);
  EXPECT_EQ(source.outcome(0).reason, "it moves together with rank 1, which stays: killed");
  EXPECT_EQ(source.outcome(0).retry_policy, with_others);
  EXPECT_EQ(source.outcome(0).last_phase, MovePhase::copy);
  EXPECT_THAT(ran, testing::ElementsAre(2));
  EXPECT_EQ(retired, ran);
}

TEST_F(Transfer, AFailedRankKeepsThoseThatShareItsCargo) {
  source.tie({0, 2});
  run_until_rank_1_is_in(Destination::Step::receive);
  destination->drop(1, {"killed"}, now);
  settle();
  EXPECT_EQ(source.outcome(2).reason, "it moves together with rank 1, which stays: killed");
  EXPECT_TRUE(ran.empty() && source.done());
}

TEST_F(Transfer, EachRankOfACancelledOrderHasThatReason) {
  run_until_rank_1_is_in(Destination::Step::receive);
  for (const Rank rank : {0, 1, 2}) source.drop(rank, {"timed out", none}, now);
  settle();
  for (const Rank rank : {0, 1, 2}) EXPECT_EQ(source.outcome(rank).reason, "timed out");
}

TEST_F(Transfer, NoRankRunsUntilAllHaveTheirFilesAndAFailureThenKeepsAll) {
  run_until_rank_1_is_in(Destination::Step::publish);
  destination->drop(1, {"a file is gone"}, now);
  settle();
  for (const Rank rank : {0, 1, 2}) EXPECT_EQ(source.outcome(rank).ending, Ending::aborted);
  EXPECT_TRUE(ran.empty() && retired.empty());
}

TEST_F(Transfer, ADeathBeforeTheLastLookCostsOnlyTheTransfer) {
  run_until_rank_1_is_in(Destination::Step::check);
  destination->drop(1, {"killed"}, now);
  settle();
  EXPECT_EQ(source.outcome(0).ending, Ending::aborted);
  EXPECT_TRUE(ran.empty() && retired.empty() && !has_stopped_job);
}

TEST_F(Transfer, ADeathOnceAnotherRankRunsStopsTheJob) {
  run_until_rank_1_is_in(Destination::Step::run);
  destination->on_release_failed(1, "killed", false, now);
  settle();
  EXPECT_EQ(source.outcome(1).ending, Ending::committed);
  EXPECT_TRUE(has_stopped_job);
}

TEST_F(Transfer, EndsThroughTheRootOnlyWhenThatHasEveryRank) {
  is_cut_by_the_run = true;
  settle();
  source.on_located(0, 4, now);
  source.on_located(1, 5, now);
  source.on_located(2, 8, now);
  settle();
  EXPECT_EQ(retired.size(), 3);
  EXPECT_FALSE(source.done());
  source.on_located(1, 6, now);
  EXPECT_TRUE(source.done());
}

TEST_F(Transfer, ASourceThatCannotLearnTheResultReportsEachRankInDoubt) {
  is_cut_by_the_run = true;
  settle();
  for (const Rank rank : {0, 1, 2}) EXPECT_FALSE(source.report(rank).in_doubt);
  source.abort({"cancelled", none}, now);
  settle();
  for (const Rank rank : {0, 1, 2}) EXPECT_TRUE(source.report(rank).in_doubt);
  EXPECT_TRUE(retired.empty() && !source.done());
}

TEST(APrepare, OpensNoTransferOfUnknownOrRepeatedRanks) {
  const auto opens = [](std::vector<Members> groups) {
    return opens_transfer(
        {.body = move::ToDestination(move::Prepare{}), .groups = std::move(groups)}, 2);
  };
  EXPECT_TRUE(opens({{Member{0}}, {Member{1}}}));
  EXPECT_FALSE(opens({{Member{0}}, {Member{2}}}));
  EXPECT_FALSE(opens({{Member{0}}, {Member{0}}}));
  EXPECT_FALSE(opens({{Member{0}}, {}}));
  EXPECT_FALSE(opens({}));
}

}  // namespace
}  // namespace ferry::protocol::transfer
