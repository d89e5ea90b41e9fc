#include "protocol/view.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/seating.h"

namespace ferry::protocol {
namespace {

TEST(View, ABlockOrACycleOfRanksIsOneSpan) {
  for (const std::uint32_t stride : {1, 1000}) {
    NodeReport report;
    for (Rank index = 0; index < 128; ++index) report.ranks.push_back({7 + index * stride});
    EXPECT_EQ(summarize(report).ranks.size(), 1U);
    EXPECT_EQ(summarize(report).running(), 128U);
  }
}

TEST(View, SpansKeepEachRankAndItsState) {
  std::minstd_rand random(1);
  for (int round = 0; round < 1000; ++round) {
    NodeReport report;
    for (Rank rank = 0; rank < 40; ++rank) {
      if (random() % 3 == 0) continue;
      report.ranks.push_back({.rank = rank,
                              .epoch = random() % 9 == 0 ? 1U : 0U,
                              .exited = random() % 9 == 0,
                              .has_store = random() % 9 == 0});
    }
    std::vector<RankReport> found;
    for (const RankSpan& span : summarize(report).ranks) {
      for (const Rank rank : span.ranks()) {
        found.push_back({.rank = rank,
                         .epoch = span.epoch,
                         .exited = span.exited,
                         .has_store = span.has_store});
      }
      for (Rank rank = 0; rank < 50; ++rank)
        ASSERT_EQ(span.contains(rank), std::ranges::count(span.ranks(), rank) == 1);
    }
    ASSERT_TRUE(found == report.ranks);
  }
}

TEST(Seating, CountsNodeByNodeAndSkipsEmptyNodes) {
  const JobSpec spec{.nodes = std::vector<NodeSpec>(4), .first_nodes = {2, 0, 2, 0, 2}};
  const Seating seating(spec);
  const Seat seat = seating.of(4);
  EXPECT_THAT(std::vector(seat.neighbours.begin(), seat.neighbours.end()),
              testing::ElementsAre(0, 2, 4));
  EXPECT_EQ(seat.local_rank, 2U);
  EXPECT_EQ(seat.index, 4U);
  EXPECT_EQ(seat.host_index, 1U);
  EXPECT_EQ(seating.of(3).index, 1U);
  EXPECT_EQ(seating.of(3).most_neighbours, 3U);
}

}  // namespace
}  // namespace ferry::protocol
