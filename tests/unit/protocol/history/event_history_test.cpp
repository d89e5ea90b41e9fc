#include "protocol/history/event_history.h"

#include <gtest/gtest.h>

#include <random>

namespace ferry::protocol::history {
namespace {

struct Neighbour {
  Incarnation self = 0;
  EventHistory event_history;
  PeerVersions other;
  std::size_t learned = 0;

  void record(std::size_t count) {
    for (std::size_t event = 0; event < count; ++event) event_history.record({.origin = self});
  }
  Gossip tell() const { return event_history.tell(other); }
  void hear(const Gossip& gossip) { learned += event_history.hear(gossip, other).size(); }
};

class EventHistoryTest : public testing::Test {
 protected:
  void talk() {
    for (int round = 0; round < 4; ++round) {
      b.hear(a.tell());
      a.hear(b.tell());
    }
  }

  void expect_quiet() const {
    for (const Gossip& gossip : {a.tell(), b.tell()}) {
      EXPECT_FALSE(gossip.marks);
      EXPECT_TRUE(gossip.events.empty());
    }
  }

  Neighbour a{0x9e37'79b9'7f4a'7c15};
  Neighbour b{0x1234'5678'9abc'def1};
};

TEST_F(EventHistoryTest, OnlyWhatIsMissingIsSent) {
  a.record(5);
  talk();
  expect_quiet();
  a.record(1);
  EXPECT_TRUE(a.event_history.is_ahead_of(a.other));
  EXPECT_EQ(a.tell().events.size(), 1);
  talk();
  EXPECT_FALSE(a.event_history.is_ahead_of(a.other));
}

TEST_F(EventHistoryTest, AnEventBetweenAHeartbeatAndItsReplyGoesWithTheNextHeartbeat) {
  talk();
  a.record(1);
  b.hear(a.tell());
  a.record(1);
  a.hear(b.tell());
  b.hear(a.tell());
  EXPECT_EQ(b.learned, 2);
}

TEST_F(EventHistoryTest, ANewcomerGetsTheLatestAndKnowsHowManyItMissed) {
  a.record(EventHistory::events_max + 7);
  talk();
  EXPECT_EQ(b.event_history.events().size(), EventHistory::events_max);
  EXPECT_EQ(b.event_history.count_forgotten(), 7);
  EXPECT_EQ(a.event_history.totals().notes[0], EventHistory::events_max + 7);
  expect_quiet();
}

TEST_F(EventHistoryTest, ANeighbourThatRestartedIsFilledAgain) {
  a.record(3);
  talk();
  b = {.self = 0xfeed'beef'0000'0001};
  a.record(1);
  talk();
  EXPECT_EQ(b.learned, 4);
  expect_quiet();
}

TEST_F(EventHistoryTest, EachEventIsLearnedOnceThoughGossipIsLostLateAndRepeated) {
  std::minstd_rand random(1);
  std::vector<Gossip> from_a;
  std::vector<Gossip> from_b;
  for (int round = 0; round < 200; ++round) {
    (round % 2 == 0 ? a : b).record(1);
    from_a.push_back(a.tell());
    from_b.push_back(b.tell());
    b.hear(from_a[random() % from_a.size()]);
    a.hear(from_b[random() % from_b.size()]);
  }
  talk();
  EXPECT_EQ(a.learned, 100);
  EXPECT_EQ(b.learned, 100);
  expect_quiet();
}

TEST(EventHistoryOfALargeJob, KeepsAMoveOfEveryRank) {
  EventHistory history(16'384);
  for (int count = 0; count < 16'390; ++count) history.record({.origin = 1});
  EXPECT_EQ(history.count_forgotten(), 6U);
}

}  // namespace
}  // namespace ferry::protocol::history
