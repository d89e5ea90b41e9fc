#include "agent/moves/move_streams.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace ferry::agent {
namespace {

TEST(MoveStreams, LargeRanksShareTheCpus) {
  EXPECT_EQ(choose_lane_width(gibibyte, 32, 128, 1), 4);
  EXPECT_EQ(choose_lane_width(gibibyte, 64, 64, 1), 2);
  EXPECT_EQ(choose_lane_width(gibibyte, 4, 4, 1), 8);
  EXPECT_EQ(choose_lane_width(mebibyte, 1, 128, 1), 2);
}

TEST(MoveStreams, AFullNodeHasASenderOnEachCpuAsFarAsItsStreamsGo) {
  EXPECT_EQ(choose_full_node_lane_width(gibibyte, 15, 1), 15);
  EXPECT_EQ(choose_full_node_lane_width(gibibyte, 15, 2), 14);
  EXPECT_EQ(choose_full_node_lane_width(gibibyte, 128, 1), 4);
  EXPECT_EQ(choose_full_node_lane_width(mebibyte, 15, 1), 2);
}

TEST(MoveStreams, EachPathGetsEquallyManyAndTwoAtLeast) {
  EXPECT_EQ(choose_lane_width(mebibyte, 4, 4, 2), 4);
  EXPECT_EQ(choose_lane_width(gibibyte, 1, 128, 3), 6);
}

TEST(MoveStreams, APoolNarrowsItsLanesBeforeRanksMustWait) {
  const auto fit = [](std::size_t ranks, std::size_t streams_max) {
    const PoolShape shape = fit_pool({ranks, 8}, streams_max);
    return std::pair<int, int>(shape.lanes, shape.width);
  };
  EXPECT_EQ(fit(4, useful_streams_max(4, 4)), std::pair(4, 8));
  EXPECT_EQ(fit(4, 13), std::pair(4, 3));
  EXPECT_EQ(fit(4, 2), std::pair(1, 2));
  EXPECT_EQ(fit(192, useful_streams_max(192, 32)), std::pair(32, 2));
}

TEST(MoveStreams, OnlyItsOwnMoveTakesATicket) {
  const protocol::move::VoterId move{.incarnation = UINT64_MAX - 5, .serial = 3};
  for (const StreamPlace place : {heartbeat_stream, StreamPlace{0, 2}, StreamPlace{7, 8, 65535}}) {
    const std::uint64_t ticket = stream_ticket(move, place);
    EXPECT_EQ(place_of(ticket, move).value().index, place.index);
    EXPECT_EQ(place_of(ticket, move).value().count, place.count);
    EXPECT_EQ(place_of(ticket, move).value().lane, place.lane);
    EXPECT_FALSE(place_of(ticket, {.incarnation = move.incarnation, .serial = 2}));
    EXPECT_FALSE(place_of(ticket, {.incarnation = move.incarnation, .serial = 4}));
  }
  EXPECT_FALSE(place_of(stream_ticket(move, {2, 2}), move));
}

}  // namespace
}  // namespace ferry::agent
