#include "rank/engine/wait_chain.h"

#include <gtest/gtest.h>

#include "base/timeouts/rank.h"

namespace ferry::rank {
namespace {

// Rank 0 withholds credit and waits for rank 1, which waits for rank 2, which computes.
class WaitChainTest : public testing::Test {
 protected:
  void pass(Duration time) {
    for (const Instant end = now + time; now < end; now += timeouts::relief_interval) {
      for (Rank rank = 0; rank < chains.size(); ++rank) {
        if (rank == silent || !chains[rank].is_due(now, rank == 0)) continue;
        for (const Label& label : chains[rank].look(now, programs[rank]))
          chains[label.peer].take({rank, label.tag, label.data}, now);
      }
    }
  }

  bool holds() const { return chains[0].awaits_slow_ranks(now, programs[0].wait); }

  std::pmr::memory_resource& memory = *std::pmr::new_delete_resource();
  std::array<WaitChain, 3> chains{WaitChain(memory), WaitChain(memory), WaitChain(memory)};
  std::array<WaitChain::Program, 3> programs{
      {{.wait = 1, .awaited = {1}}, {.wait = 7, .awaited = {2}}, {.absence = 4}}};
  Rank silent = any_rank;
  Instant now = Instant() + 1h;
};

TEST_F(WaitChainTest, HoldsForAsLongAsTheLastRankComputes) {
  pass(1min);
  EXPECT_TRUE(holds());
  programs[2] = {};
  pass(1s);
  EXPECT_FALSE(holds());
}

TEST_F(WaitChainTest, ARankThatCallsMpiNowAndThenMayBePolling) {
  pass(8s);
  ++programs[2].absence;
  pass(1min);
  EXPECT_FALSE(holds());
}

TEST_F(WaitChainTest, SilenceIsNoProof) {
  silent = 2;
  pass(3s);
  EXPECT_FALSE(holds());
}

TEST_F(WaitChainTest, TheNextWaitIsJudgedAnew) {
  pass(8s);
  programs[0] = {.wait = 2};
  EXPECT_FALSE(holds());
  pass(1s);
  EXPECT_FALSE(holds());
}

}  // namespace
}  // namespace ferry::rank
