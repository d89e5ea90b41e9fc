#include "protocol/drain/parting.h"

#include <gmock/gmock.h>

#include "base/timeouts/moves.h"

namespace ferry::protocol::drain {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;
using enum Parting::State;

// Ranks 0 to 2 go from node 0 to node 1, behind a gate. Rank 2 leaves first.
class Parted : public testing::Test {
 protected:
  void reach(Parting::State state) {
    if (state == closing) return;
    parting.on_gate_closed(true);
    if (state == whole) return;
    view.running.erase(2);
    parting.on_left(2, 1);
    if (state == turning_back) parting.on_late_signal();
    if (state <= turning_back) return;
    view.cannot_follow = true;
    advance();
    view.cannot_follow = false;
    if (state == turning_forward) answer("no room");
    if (state == reporting) view.running[2] = 2, advance();
  }

  void advance() { parting.advance(view, now); }
  void answer(const std::string& failure) { parting.on_recall_ended(1, {{{2, 1}}, failure}); }

  template <class Kind>
  std::vector<Kind> take() {
    std::vector<Kind> found;
    for (const Parting::Action& action : parting.take_actions()) {
      if (const auto* kind = std::get_if<Kind>(&action)) found.push_back(*kind);
    }
    return found;
  }

  Parting parting = Parting::at_source(0, 1, {0, 1, 2}, {.is_gated = true});
  Parting::View view{.running = {{0, 0}, {1, 0}, {2, 0}}};
  Instant now = Instant() + 100s;
};

TEST_F(Parted, OpensItsGatesOnceAtTheJobsEndInEveryState) {
  const std::pair fresh(parting, view);
  for (const auto state :
       {closing, whole, parted, turning_back, recalling, turning_forward, reporting}) {
    std::tie(parting, view) = fresh;
    reach(state);
    ASSERT_EQ(parting.state(), state);
    parting.on_job_end();
    EXPECT_EQ(parting.state(), over);
    EXPECT_THAT(take<OpenGate>(),
                ElementsAre(AllOf(
                    Field(&OpenGate::is_copy_needless, state == reporting),
                    Field(&OpenGate::is_still_parted, state >= parted && state < reporting))));
  }
}

TEST_F(Parted, OpensAtTheDestinationOnlyForAWholeGroupOrTheJobsEnd) {
  parting = Parting::at_destination(1, 0, {0, 1, 2});
  view = {.running = {{1, 1}, {2, 1}}};
  advance();
  view.running[0] = 1;
  view.leaving = {2};
  advance();
  EXPECT_THAT(take<OpenGate>(), IsEmpty());
  Parting stopped = parting;
  stopped.on_job_end();
  EXPECT_TRUE(std::get<OpenGate>(stopped.take_actions().at(0)).is_still_parted);
  view.leaving.clear();
  advance();
  EXPECT_THAT(take<OpenGate>(), SizeIs(1));
}

TEST_F(Parted, FollowsAgainAfterAFailedWayBackOnceNoRankIsArriving) {
  reach(recalling);
  EXPECT_TRUE(parting.awaits_return_of(2));
  view.arriving = {2};
  answer("no room");
  advance();
  EXPECT_FALSE(parting.must_follow() || parting.awaits_return_of(2));
  view.arriving.clear();
  advance();
  EXPECT_TRUE(parting.must_follow());
  EXPECT_THAT(take<Parting::FollowAgain>(), SizeIs(1));
}

TEST_F(Parted, TriesBothWaysUntilItStopsAJobThatWaits) {
  reach(recalling);
  parting.on_held();
  view.cannot_follow = true;
  int turns = 0;
  for (int failures = 0; failures < 299; ++failures) {
    answer("no room");
    advance();
    turns += parting.must_follow() ? 1 : 0;
    advance();
  }
  EXPECT_EQ(turns, 14);
  EXPECT_THAT(take<StopJob>(), IsEmpty());
  answer("no room");
  EXPECT_THAT(take<StopJob>(), SizeIs(1));
}

TEST_F(Parted, TurnsForwardForANoticeAndBackForTheLateSignal) {
  reach(recalling);
  parting.on_notice();
  advance();
  EXPECT_TRUE(parting.must_follow());
  view.leaving = {0, 1};
  parting.on_late_signal();
  advance();
  EXPECT_EQ(parting.state(), turning_back);
  view.leaving.clear();
  advance();
  parting.on_notice();
  EXPECT_EQ(parting.state(), recalling);
}

TEST_F(Parted, ListsTheWayBackWithItsFiguresOrElseWithout) {
  reach(reporting);
  Parting answered = parting;
  answered.on_recall_ended(1, {{{2, 1}}, "", {{2, 1, 0, 2, move::Ending::committed}}});
  answered.advance(view, now);
  EXPECT_EQ(answered.state(), over);
  EXPECT_THAT(std::get<Parting::CameBack>(answered.take_actions().back()).outcomes, SizeIs(1));
  now += timeouts::recall_report;
  advance();
  const move::Outcome outcome = take<Parting::CameBack>().at(0).outcomes.at(0);
  EXPECT_TRUE(outcome.arrived());
  EXPECT_EQ(std::tuple(outcome.rank, outcome.source, outcome.destination, outcome.epoch),
            std::tuple(2U, 1U, 0U, 2U));
}

TEST(WayBack, IsNotRefusedForPastPeaks) {
  EXPECT_THAT(Recall().options_for(0).accepted, Contains("peak-memory"));
}

}  // namespace
}  // namespace ferry::protocol::drain
