#include "protocol/move/group_commit.h"

#include <gmock/gmock.h>

#include "protocol/drain/move_group.h"

namespace ferry::protocol::move {
namespace {

constexpr MoveId id_of(Rank rank) {
  return {10, rank + 1};
}

// Ranks 0 and 1 are companions. Both have the consent, and rank 0 could commit.
class GroupCommit : public testing::Test {
 protected:
  GroupCommit() {
    for (const Rank rank : {0, 1}) {
      Destination& it = moves.emplace_back(Destination::Plan{id_of(rank)}, Timing{}, now);
      it.on_booked(now);
      it.on_prepared(now);
      it.on_streams_open(now);
      it.on_received(now);
      it.receive(0, Consent{.companions = {{1 - rank, id_of(1 - rank)}}}, now);
    }
    arrivals = {{id_of(0), moves.data()}, {id_of(1), &moves[1]}};
    grant(0);
  }

  void grant(Rank rank) {
    moves[rank].receive(0, Grant{id_of(rank)}, now);
    moves[rank].on_published(false);
  }

  Instant now;
  std::vector<Destination> moves;
  Arrivals arrivals;
};

TEST_F(GroupCommit, WaitsForEveryGrantAndThenCommitsAll) {
  EXPECT_TRUE(decide(arrivals).empty());
  grant(1);
  const std::vector<Verdict> verdicts = decide(arrivals);
  ASSERT_EQ(verdicts.size(), 2);
  EXPECT_FALSE(verdicts[0].abort || verdicts[1].abort);
}

TEST_F(GroupCommit, AbortsIfACompanionHasAborted) {
  grant(1);
  moves[1].abort_move({"killed"}, now);
  EXPECT_THAT(decide(arrivals).at(0).abort.value().reason,
              testing::HasSubstr("rank 1, which stays: killed"));
}

TEST_F(GroupCommit, AbortsIfACompanionIsForgotten) {
  arrivals.erase(id_of(1));
  EXPECT_TRUE(decide(arrivals).at(0).abort);
}

Source in_vote(Rank rank, Instant now) {
  Source source({.id = id_of(rank), .rank = rank, .destination = 1, .precopies = false}, {}, now);
  source.on_inspected({}, {}, now);
  source.receive(1, FromDestination{{}, Prepared{}}, now);
  source.on_streams_open(now);
  source.proceed(now);
  source.on_flushed(0, 0, now);
  source.on_frozen(now);
  source.on_copied(now);
  source.receive(1, FromDestination{{}, Ready{}}, now);
  return source;
}

TEST(Companions, OneThatStaysKeepsTheOtherOrElseStopsTheJob) {
  const Instant now;
  drain::MoveGroup group;
  for (const Rank rank : {0, 1}) group.add(rank, id_of(rank));
  EXPECT_EQ(group.enter_vote(0, {1}).at(0).move, id_of(1));
  EXPECT_EQ(group.enter_vote(1, {}).at(0).move, id_of(0));
  Source first = in_vote(0, now);
  Source second = in_vote(1, now);
  first.abort("cancelled", RetryPolicy::none, now);
  group.observe(first);
  EXPECT_THAT(group.reason_to_stay(1), testing::HasSubstr("rank 0, which stays: cancelled"));
  EXPECT_EQ(group.describe_parting(), "");
  second.receive(1, FromDestination{{}, Committed{}}, now);
  group.observe(second);
  EXPECT_THAT(group.describe_parting(), testing::HasSubstr("rank 1 has left, and rank 0"));
}

}  // namespace
}  // namespace ferry::protocol::move
