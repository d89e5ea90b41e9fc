#include "rank/engine/backlog.h"

#include <gtest/gtest.h>

#include "base/timeouts/rank.h"

namespace ferry::rank {
namespace {

class BacklogTest : public testing::Test {
 protected:
  BacklogTest() {
    flood(1);
    flood(2);
    pass_interval();
  }

  // Sends for as long as it gets credit.
  void flood(Rank sender) {
    for (; !backlog.is_ahead(sender); bytes += mebibyte) backlog.add(sender, mebibyte);
  }

  void pass_interval(bool awaits_a_peer = false) {
    now += timeouts::relief_interval;
    ASSERT_TRUE(backlog.interval_is_over(now, true));
    backlog.end_interval(now, awaits_a_peer);
  }

  Backlog backlog{4};
  std::size_t bytes = 0;
  Instant now = Instant() + 1h;
};

TEST_F(BacklogTest, OnlyTheSendersThatHaveAddedToItAreHeldBack) {
  EXPECT_EQ(bytes, Backlog::crowded_bytes + 2 * mebibyte);
  EXPECT_FALSE(backlog.is_ahead(3));
  backlog.remove(2, mebibyte);
  EXPECT_TRUE(backlog.take_news());
  EXPECT_TRUE(backlog.is_ahead(1));
  EXPECT_FALSE(backlog.is_ahead(2));
}

TEST_F(BacklogTest, ASenderWhoseMessagesAreAllTakenIsNotHeldBack) {
  backlog.remove(1, 3 * mebibyte);
  ASSERT_FALSE(backlog.crowded());
  backlog.remove(2, mebibyte);
  flood(1);
  EXPECT_FALSE(backlog.is_ahead(2));
}

TEST_F(BacklogTest, AProgramThatReceivesNothingGetsAGigabyteInFewReliefs) {
  for (int interval = 0; interval < 18; ++interval) {
    pass_interval();
    flood(1);
    flood(2);
  }
  EXPECT_GT(bytes, 1024 * mebibyte);
}

TEST_F(BacklogTest, NoReliefTakesMoreThanTheNodeHasRoomFor) {
  for (int interval = 0; interval < 100; ++interval) {
    backlog.note_room((200 * mebibyte - std::min(bytes, 200 * mebibyte)) / 2);
    pass_interval();
    flood(1);
    flood(2);
  }
  EXPECT_GT(bytes, 190 * mebibyte);
  EXPECT_LE(bytes, 202 * mebibyte);
}

TEST_F(BacklogTest, AProgramThatAwaitsSlowPeersGetsRareReliefs) {
  for (Duration waited{}; waited < 30s; waited += timeouts::relief_interval) {
    backlog.note_slow_peers();
    pass_interval();
    flood(1);
    flood(2);
  }
  EXPECT_GT(bytes, 50 * mebibyte);
  EXPECT_LT(bytes, 80 * mebibyte);
}

TEST_F(BacklogTest, ShortMessagesAreHeldOnlyUntilTheFirstRareRelief) {
  const auto pass = [&](Duration time) {
    for (const Instant end = now + time; now < end;) {
      for (; !backlog.is_ahead(3); bytes += 4 * kibibyte) backlog.add(3, 4 * kibibyte);
      backlog.note_slow_peers();
      pass_interval();
    }
  };
  pass(timeouts::slow_relief_interval);
  EXPECT_LT(bytes, 40 * mebibyte);
  pass(5s);
  EXPECT_GT(bytes, 1024 * mebibyte);
}

TEST_F(BacklogTest, ABusyProgramGetsOneWindowFromEachSenderInTurn) {
  for (const Rank sender : {1, 2, 1}) {
    backlog.count_received(1);
    pass_interval();
    EXPECT_FALSE(backlog.is_ahead(sender));
    EXPECT_TRUE(backlog.is_ahead(3 - sender));
    flood(sender);
  }
  EXPECT_EQ(bytes, Backlog::crowded_bytes + 5 * mebibyte);
}

TEST_F(BacklogTest, ABusyProgramGetsAGigabyteInFewReliefsFromTheSenderThatItAwaits) {
  for (int interval = 0; interval < 18; ++interval) {
    backlog.count_received(1);
    backlog.note_awaited(1);
    pass_interval();
    flood(1);
  }
  EXPECT_GT(bytes, 1024 * mebibyte);
}

TEST_F(BacklogTest, ASlowConsumerDoesNotRelieveASenderThatItAlsoAwaits) {
  for (int interval = 0; interval < 10; ++interval) {
    backlog.remove(1, kibibyte);
    backlog.count_received(1);
    backlog.note_awaited(1);
    pass_interval();
    EXPECT_TRUE(backlog.is_ahead(1));
  }
}

TEST_F(BacklogTest, WhatAProgramHasOnceNeededItGetsAgainWithoutARelief) {
  for (int interval = 0; interval < 5; ++interval) {
    pass_interval();
    flood(1);
  }
  const std::size_t needed = std::exchange(bytes, 0);
  backlog.remove(1, needed);
  flood(1);
  EXPECT_GE(bytes, needed);
  EXPECT_LT(bytes, needed + needed / 4);
}

TEST_F(BacklogTest, ASlowConsumerRelievesNobody) {
  for (int interval = 0; interval < 10; ++interval) {
    for (const Rank sender : {1, 2}) backlog.remove(sender, kibibyte);
    backlog.count_received(2);
    pass_interval();
    EXPECT_TRUE(backlog.is_ahead(1) && backlog.is_ahead(2));
  }
}

TEST_F(BacklogTest, NobodyIsRelievedWhileARankIsFrozen) {
  pass_interval(true);
  for (int interval = 0; interval < 1000; ++interval) {
    backlog.note_freezes(now, true);
    pass_interval();
  }
  EXPECT_TRUE(backlog.is_ahead(1) && backlog.is_ahead(2));
  now += timeouts::freeze_answer_holds;
  pass_interval();
  EXPECT_FALSE(backlog.is_ahead(1) || backlog.is_ahead(2));
}

}  // namespace
}  // namespace ferry::rank
