#include "protocol/relay/switchboard.h"

#include <gmock/gmock.h>

#include "base/timeouts/relay.h"

namespace ferry::protocol::relay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Node 0, which has ranks 0 to 2. Rank 3 is on node 1, and rank 4 on node 2.
class SwitchboardTest : public testing::Test {
 protected:
  SwitchboardTest() {
    wait(1h);
    for (const Rank rank : {0, 1, 2}) board.open_port(rank, 0, 0);
  }

  void wait(Duration duration) { board.tick(now += duration); }

  void send(Rank from, Rank to, std::size_t packets = 1) {
    static const Bytes payload(payload_bytes_max);
    while (packets-- > 0) board.from_port(from, {Kind::data, payload_bytes_max, to}, payload);
  }

  std::vector<Kind> take(Switchboard::Queue& queue) {
    std::vector<Kind> kinds;
    const auto note = [&](const Header& header, ByteView) { kinds.push_back(header.kind); };
    EXPECT_TRUE(PacketReader().read(queue.bytes(), note));
    board.sent(queue, queue.bytes().size());
    return kinds;
  }
  std::vector<Kind> at_rank(Rank rank) { return take(board.port_queue(rank)); }
  std::vector<Kind> at_node(NodeId node) { return take(board.trunk_queue(node)); }

  Instant now;
  Switchboard board{0, 3, std::array<NodeId, 5>{0, 0, 0, 1, 2}};
};

TEST_F(SwitchboardTest, ARankThatReadsNothingTakesBoundedMemoryAndHoldsUpNoOther) {
  send(0, 1, 2 * Switchboard::queue_bytes_max / payload_bytes_max);
  EXPECT_LT(board.port_queue(1).bytes().size(),
            Switchboard::queue_bytes_max + 2 * payload_bytes_max);
  EXPECT_EQ(at_rank(0).at(0), Kind::unreachable);
  EXPECT_LE(board.port_waits_until(0), now);
  send(0, 2);
  EXPECT_THAT(at_rank(2), ElementsAre(Kind::data));
}

TEST_F(SwitchboardTest, OnlyTheRankThatFillsATrunkWaitsAndOnlyWhileThatMoves) {
  board.trunk_opened(1);
  send(0, 3, 2 * Switchboard::full_trunk_bytes / payload_bytes_max);
  EXPECT_GT(board.port_waits_until(0), now);
  EXPECT_LE(board.port_waits_until(1), now);
  wait(timeouts::trunk_stall);
  EXPECT_LE(board.port_waits_until(0), now);
  board.sent(board.trunk_queue(1), 1);
  EXPECT_GT(board.port_waits_until(0), now);
}

TEST_F(SwitchboardTest, AfterAFailedTrunkOneRankSearchesAndAllFollowItsNews) {
  for (const Rank rank : {0, 1}) send(rank, 3);
  EXPECT_THAT(board.take_wanted_trunks(), ElementsAre(1));
  board.trunk_ended(1, true);
  EXPECT_THAT(at_rank(0), ElementsAre(Kind::unreachable));
  EXPECT_THAT(at_rank(1), ElementsAre(Kind::close));

  wait(timeouts::relay_search);
  send(2, 3);
  EXPECT_THAT(at_rank(2), ElementsAre(Kind::unreachable));
  EXPECT_THAT(board.take_wanted_trunks(), IsEmpty());

  board.learn(3, {2, 1});
  send(1, 3);
  EXPECT_THAT(board.take_wanted_trunks(), ElementsAre(2));
  board.trunk_opened(2);
  EXPECT_THAT(at_node(2), ElementsAre(Kind::data));
}

TEST_F(SwitchboardTest, TellsOfARankThatHasLeftAndForwardsNothingToIt) {
  for (const NodeId node : {1, 2}) board.trunk_opened(node);
  const Header call{.kind = Kind::call, .to = 0, .from = 3, .node = 1};
  board.set_held(0, true);
  board.close_port(0);
  board.from_trunk(call, {});
  board.departed(0, {2, 1});
  board.from_trunk(call, {});
  EXPECT_THAT(at_node(1), ElementsAre(Kind::close, Kind::moved, Kind::unreachable));
  EXPECT_THAT(at_node(2), ElementsAre(Kind::moved));
}

TEST_F(SwitchboardTest, KeepsTheProgramsOfARankApart) {
  board.open_port(1, 0, 1);
  send(0, 1);
  EXPECT_THAT(at_rank(1), IsEmpty());
  EXPECT_THAT(at_rank(0), ElementsAre(Kind::unreachable));
}

TEST_F(SwitchboardTest, DropsPacketsThatNameNoRankOfTheJob) {
  send(0, 5);
  board.from_trunk({.kind = Kind::data, .to = 0, .from = 5}, {});
  board.from_trunk({.kind = Kind::moved, .from = 1, .node = 3, .epoch = 1}, {});
  send(0, 1);
  EXPECT_THAT(at_rank(0), IsEmpty());
  EXPECT_THAT(at_rank(1), ElementsAre(Kind::data));
}

}  // namespace
}  // namespace ferry::protocol::relay
