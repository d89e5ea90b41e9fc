#include "rank/engine/backlog.h"

#include <gtest/gtest.h>

#include "base/timeouts/rank.h"

namespace ferry::rank {
namespace {

using Brake = Backlog::Brake;

class BacklogTest : public testing::Test {
 protected:
  BacklogTest() {
    flood(1);
    flood(2);
    pass_interval();
  }

  // Sends for as long as it gets credit.
  void flood(Rank sender, std::size_t message_bytes = mebibyte) {
    for (; !backlog.is_ahead(sender); bytes += message_bytes) backlog.add(sender, message_bytes);
  }

  // Has its offers fetched for as long as that is allowed.
  void offer(Rank sender, Brake brake = Brake::fetch_of_long) {
    constexpr std::size_t message_bytes = 32 * kibibyte;
    for (; !backlog.is_ahead(sender, brake); bytes += message_bytes)
      backlog.add(sender, message_bytes, brake);
    backlog.note_offer({sender, brake});
  }

  void take_all(Rank sender) { backlog.remove(sender, std::exchange(bytes, 0)); }

  void ask(bool awaits_a_peer = false) {
    now += timeouts::relief_interval;
    ASSERT_TRUE(backlog.interval_is_over(now, true));
    stood_still |= backlog.end_interval(now, awaits_a_peer).stands_still;
  }

  void answer(bool amid_freezes = false) {
    backlog.relieve(now, {amid_freezes, (free_bytes - std::min(bytes, free_bytes)) / 2});
  }

  void pass_interval(bool awaits_a_peer = false) {
    ask(awaits_a_peer);
    answer();
  }

  template <class Send>
  void pass(Duration time, Send send) {
    for (const Instant end = now + time; now < end; pass_interval()) send();
  }

  Backlog backlog{*std::pmr::new_delete_resource()};
  std::size_t bytes = 0;
  std::size_t free_bytes = 65536 * mebibyte;  // with no backlog
  bool stood_still = false;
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

TEST_F(BacklogTest, WhatMayStayWithItsSenderNeverTakesThatSendersCredit) {
  backlog.add(3, 2 * mebibyte, Brake::sender);
  offer(3);
  EXPECT_FALSE(backlog.is_ahead(3));
}

TEST_F(BacklogTest, EachByteThatIsTakenLetsOnlyOneIn) {
  offer(1);
  const std::size_t before = bytes;
  for (int round = 0; round < 100; ++round) {
    backlog.remove(1, mebibyte);
    bytes -= mebibyte;
    flood(1, kibibyte);
    offer(1);
  }
  EXPECT_LT(bytes, before + mebibyte);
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
  free_bytes = 200 * mebibyte;
  pass(25s, [&] { flood(1, kibibyte), flood(2, kibibyte); });
  EXPECT_GT(bytes, 190 * mebibyte);
  EXPECT_LE(bytes, 202 * mebibyte);
}

TEST_F(BacklogTest, NobodyIsRelievedWithoutAnAnswerAndLateAnswersGiveOneRelief) {
  for (int interval = 0; interval < 100; ++interval) ask();
  EXPECT_TRUE(backlog.is_ahead(1) && backlog.is_ahead(2));
  for (int interval = 0; interval < 100; ++interval) answer(), flood(1), flood(2);
  EXPECT_GT(bytes, 40 * mebibyte);
  EXPECT_LT(bytes, 48 * mebibyte);
}

TEST_F(BacklogTest, LongerMessagesLeaveMostOfTheNodeToTheProgramAtFirst) {
  free_bytes = 1000 * mebibyte;
  pass(9s, [&] { flood(1), offer(2); });
  EXPECT_GT(bytes, free_bytes / 10);
  EXPECT_LT(bytes, free_bytes / 7);
  EXPECT_FALSE(stood_still);
  pass(200s, [&] { flood(1), offer(2); });
  EXPECT_GT(bytes, free_bytes - 10 * mebibyte);
  EXPECT_TRUE(stood_still);
}

TEST_F(BacklogTest, RanksThatSendHeadToHeadDoNotWaitForRareReliefs) {
  free_bytes = 1000 * mebibyte;
  pass(8s, [&] { offer(3), backlog.note_own_sends([](Rank peer) { return peer == 3; }); });
  EXPECT_GT(bytes, free_bytes * 9 / 10);
}

TEST_F(BacklogTest, ShortOffersAreFetchedBehindThoseThatHaveHadTheirShare) {
  free_bytes = 1000 * mebibyte;
  take_all(1);
  pass(3s, [&] { offer(3); });
  pass(5s, [&] { offer(3), offer(3, Brake::fetch_of_short); });
  EXPECT_GT(bytes, free_bytes * 9 / 10);
  EXPECT_TRUE(backlog.is_ahead(3, Brake::fetch_of_long));
}

TEST_F(BacklogTest, AProgramThatAwaitsSlowPeersGetsRareReliefs) {
  pass(30s, [&] { flood(1), flood(2), backlog.note_slow_peers(); });
  flood(1), flood(2);
  EXPECT_GT(bytes, 50 * mebibyte);
  EXPECT_LT(bytes, 80 * mebibyte);
}

TEST_F(BacklogTest, ShortMessagesAreHeldOnlyUntilTheFirstRareRelief) {
  const auto send = [&] { flood(3, 4 * kibibyte), backlog.note_slow_peers(); };
  pass(timeouts::slow_relief_interval, send);
  EXPECT_LT(bytes, 40 * mebibyte);
  pass(5s, send);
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

TEST_F(BacklogTest, ABusyProgramPassesOverShortMessagesAsQuicklyIfItNamesNoSender) {
  pass(5s, [&] { flood(3, 4 * kibibyte), backlog.count_received(1); });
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

TEST_F(BacklogTest, WhatAProgramHasOnceNeededItGetsAgainWithoutAWaitIfThereIsRoom) {
  for (int interval = 0; interval < 5; ++interval) pass_interval(), flood(1);
  const std::size_t needed = bytes;
  for (const bool has_room : {true, false}) {
    free_bytes = has_room ? free_bytes : needed;
    take_all(1);
    flood(1);
    EXPECT_EQ(bytes, Backlog::crowded_bytes + mebibyte);
    ASSERT_TRUE(backlog.interval_is_over(now, true));
    EXPECT_FALSE(backlog.end_interval(now, false).stands_still);
    answer();
    flood(1);
    EXPECT_EQ(bytes >= needed, has_room);
    EXPECT_LT(bytes, has_room ? needed + needed / 4 : Backlog::crowded_bytes + 2 * mebibyte);
  }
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
  for (int interval = 0; interval < 1000; ++interval) ask(), answer(/*amid_freezes=*/true);
  EXPECT_TRUE(backlog.is_ahead(1) && backlog.is_ahead(2));
  pass_interval();
  EXPECT_FALSE(backlog.is_ahead(1) || backlog.is_ahead(2));
}

}  // namespace
}  // namespace ferry::rank
