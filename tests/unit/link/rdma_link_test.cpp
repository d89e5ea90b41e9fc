#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <random>

#include "base/timeouts/network.h"
#include "link/rdma/loopback.h"
#include "link/rdma/transport.h"
#include "unit/link/fake_fabric.h"

namespace ferry::link::rdma {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Card = FakeFabric::Card;

struct Node {
  Node(FakeFabric& fabric, std::uint16_t number)
      : transport(fabric.driver(number), epoll.get(), [this](std::string, std::string fallback) {
          if (!fallback.empty()) warnings.push_back(std::move(fallback));
        }) {
    transport.arrive(false);
  }

  bool is_signalled() const {
    pollfd entry{epoll.get(), POLLIN};
    return poll(&entry, 1, 0) > 0;
  }

  Fd epoll{epoll_create1(0)};
  std::vector<std::string> warnings;
  Transport transport;
};

// Both ends write the same endless stream, and check what they read against it.
struct End final : Sink {
  static constexpr std::size_t period = 100'003;

  static ByteView stream_at(std::size_t position, std::size_t bytes) {
    static const Bytes stream = [] {
      Bytes twice(2 * period);
      std::mt19937 dice(1);
      for (std::size_t at = 0; at < period; ++at)
        twice[at] = twice[at + period] = std::byte(dice());
      return twice;
    }();
    return ByteView(stream).subspan(position % period, bytes);
  }

  void take(ByteView bytes) override {
    EXPECT_EQ(as_text(bytes), as_text(stream_at(received, bytes.size())));
    received += bytes.size();
  }
  MutableByteView room() override { return {}; }
  void filled(std::size_t) override {}
  bool is_open() const override { return open; }

  void write(std::size_t bytes) {
    const std::array pieces{stream_at(sent, bytes / 3),
                            stream_at(sent + bytes / 3, bytes - bytes / 3)};
    sent += link->write(pieces);
  }

  void read(bool signalled = false) {
    transport->poll();
    const ReadResult result = link->read(*this, signalled);
    if (result == ReadResult::replaced) link = link->take_successor();
    is_ready |= result == ReadResult::replaced;
    has_ended |= result == ReadResult::ended;
  }

  Transport* transport = nullptr;
  std::unique_ptr<Link> link;
  std::size_t sent = 0;
  std::size_t received = 0;
  bool is_ready = false;
  bool has_ended = false;
  bool open = true;
};

struct Pair {
  Pair(Node& one, Node& other) {
    auto [near_socket, far_socket] = make_socket_pair(SOCK_STREAM | SOCK_NONBLOCK).value();
    near.transport = &one.transport;
    far.transport = &other.transport;
    near.link = make_handshake(std::move(near_socket), one.transport);
    far.link = make_handshake(std::move(far_socket), other.transport);
    for (int turn = 0; turn < 2; ++turn) read();
    EXPECT_TRUE(near.is_ready && far.is_ready);
    EXPECT_EQ(near.link->in_memory(), far.link->in_memory());
  }

  bool is_rdma() const { return near.link->in_memory(); }
  bool has_ended() const { return near.has_ended || far.has_ended; }

  void read() {
    for (End* end : {&near, &far}) end->read();
  }

  // Returns whether the bytes came through.
  bool exchange(int rounds) {
    for (int round = 0; round < rounds && !has_ended(); ++round) {
      for (End* end : {&near, &far}) end->write(3000);
      read();
    }
    read();
    return !has_ended() && far.received == 3000U * rounds && near.received == far.received;
  }

  End near;
  End far;
};

class RdmaLink : public testing::Test {
 protected:
  FakeFabric fabric;
  Node one{fabric, 1};
  Node two{fabric, 2};
};

TEST_F(RdmaLink, ADeviceLeavesAClosedStandardDescriptorClosed) {
  const Fd input(dup(STDIN_FILENO));
  close(STDIN_FILENO);
  const auto connection = one.transport.make_connection();
  const bool is_closed = fcntl(STDIN_FILENO, F_GETFD) < 0;
  if (is_closed) dup2(input.get(), STDIN_FILENO);
  EXPECT_NE(connection, nullptr);
  EXPECT_TRUE(is_closed);
}

// Enough records for every count to wrap. The two ends have rings of different sizes in half the
// runs.
TEST(RdmaLinkOnASlowFabric, KeepsEveryByteInOrderAndNeverStalls) {
  for (unsigned seed = 0; seed < 4; ++seed) {
    FakeFabric fabric(true);
    Node one(fabric, 1);
    Node two(fabric, 2);
    std::vector<Transport::OwnedConnection> others(seed % 2 * large_rings_max);
    for (auto& other : others) other = one.transport.make_connection();
    Pair pair(one, two);
    others.clear();
    std::mt19937 dice(seed);
    for (std::size_t turn = 0; fabric.card(1).record_doorbells < 70'000; ++turn) {
      ASSERT_LT(turn, 10'000'000U);
      End& end = dice() % 2 == 0 ? pair.near : pair.far;
      const bool is_silent = seed >= 2 && &end == &pair.far;
      if (dice() % 2 == 0 && !is_silent)
        end.write(dice() % 50 == 0 ? dice() % 90'000 : dice() % 99);
      if (dice() % (1 + turn / 1000 % 40) == 0) end.read();
      for (unsigned steps = dice() % 3; steps > 0; --steps) fabric.step(dice());
    }
    for (unsigned turn = 0; turn < 4 * slot_count; ++turn) fabric.step(turn), pair.read();
    EXPECT_FALSE(pair.has_ended());
    EXPECT_EQ(pair.far.received, pair.near.sent);
    EXPECT_EQ(pair.near.received, pair.far.sent);
  }
}

TEST_F(RdmaLink, TakesTcpWithoutAWarningIfOneEndHasNoPort) {
  fabric.change(3, [](Card& card) { card.is_up = false; });
  Node plain(fabric, 3);
  Pair pair(one, plain);
  EXPECT_FALSE(pair.is_rdma());
  EXPECT_TRUE(pair.exchange(10));
  EXPECT_THAT(one.warnings, IsEmpty());
  EXPECT_THAT(plain.warnings, IsEmpty());
  EXPECT_EQ(fabric.card(1).queue_pairs, 0U);
}

TEST(RdmaLinkWithAFailingCall, EndsUpOnTcpWithOneWarningWhicheverCallFails) {
  for (int call = 0; call < 200; ++call) {
    FakeFabric fabric;
    fabric.change(1, [&](Card& card) { card.calls_until_failure = call; });
    Node one(fabric, 1);
    Node two(fabric, 2);
    if (Pair first(one, two); first.is_rdma()) {
      ASSERT_FALSE(first.exchange(200)) << call;
    }
    Pair second(one, two);
    EXPECT_FALSE(second.is_rdma()) << call;
    EXPECT_TRUE(second.exchange(10)) << call;
    EXPECT_EQ(one.warnings.size() + two.warnings.size(), 1U) << call;
  }
}

TEST_F(RdmaLink, AvoidsOnlyThePortThatItCannotReachAndOnlyUntilItMoves) {
  Node three(fabric, 3);
  fabric.change(2, [](Card& card) { card.drops_writes = true; });
  EXPECT_FALSE(Pair(one, two).exchange(1));
  EXPECT_FALSE(Pair(one, two).is_rdma());
  EXPECT_TRUE(Pair(one, three).is_rdma());
  EXPECT_THAT(one.warnings, ElementsAre("a link on fake1:1 failed: lost"));
  for (Node* node : {&one, &two}) node->transport.arrive(false);
  EXPECT_TRUE(Pair(one, two).is_rdma());
}

TEST_F(RdmaLink, TakesTcpIfWritesAreAcknowledgedAndNeverArrive) {
  fabric.change(2, [](Card& card) { card.has_double = true; });
  {
    Pair pair(one, two);
    pair.near.write(100);
    for (int ticks = 0; ticks < 6; ++ticks) {
      for (End* end : {&pair.near, &pair.far}) end->link->tick(), end->read(true);
    }
    EXPECT_TRUE(pair.far.has_ended);
  }
  Pair second(one, two);
  EXPECT_TRUE(!second.is_rdma() && second.exchange(10));
  EXPECT_THAT(two.warnings, ElementsAre(HasSubstr("do not arrive")));
}

TEST_F(RdmaLink, EndsIfWritesStopArrivingAfterSomeHave) {
  Pair pair(one, two);
  ASSERT_TRUE(pair.exchange(10));
  fabric.change(2, [](Card& card) { card.has_double = true; });
  pair.near.write(100);
  for (int ticks = 0; ticks < 7; ++ticks) {
    for (End* end : {&pair.near, &pair.far}) end->link->tick(), end->read(true);
  }
  EXPECT_TRUE(pair.far.has_ended);
  EXPECT_THAT(two.warnings, ElementsAre(HasSubstr("no longer arrive")));
}

TEST_F(RdmaLink, DoubtsNeitherAPeerThatWritesNothingNorOneThatReadsNothing) {
  Pair pair(one, two);
  pair.near.write(100);
  for (int ticks = 0; ticks < 100; ++ticks) pair.near.link->tick(), pair.near.read(true);
  for (int ticks = 0; ticks < 100; ++ticks) pair.far.link->tick(), pair.far.read(true);
  EXPECT_FALSE(pair.has_ended());
  EXPECT_EQ(pair.far.received, 100U);
}

TEST_F(RdmaLink, TriesAnUnreachablePortAgainEverMoreRarely) {
  fabric.change(2, [](Card& card) { card.drops_writes = true; });
  for (const Duration due : {10min, 40min, 160min}) {
    {
      Pair pair(one, two);
      ASSERT_TRUE(pair.is_rdma());
      pair.near.write(1);
      pair.read();
    }
    Duration waited = timeouts::rdma_retry;
    for (; !one.transport.retry(); waited += timeouts::rdma_retry)
      ASSERT_FALSE(Pair(one, two).is_rdma());
    EXPECT_EQ(waited, due);
  }
  EXPECT_EQ(one.warnings.size(), 1U);
}

TEST_F(RdmaLink, ReadsWhatAPeerWroteBeforeItClosedAndDoesNotBlameTheFabric) {
  {
    Pair pair(one, two);
    pair.far.write(100);
    pair.far.link.reset();
    pair.near.write(100);
    while (!pair.near.has_ended) pair.near.read();
    EXPECT_EQ(pair.near.received, 100U);
  }
  EXPECT_THAT(one.warnings, IsEmpty());
  EXPECT_TRUE(Pair(one, two).is_rdma());
}

TEST_F(RdmaLink, ClosesAPortThatGoesDownAndUsesItAgainWhenItIsBack) {
  {
    Pair pair(one, two);
    fabric.change(1, [](Card& card) { card.is_up = false; });
    ASSERT_TRUE(one.is_signalled());
    one.transport.take_events();
    pair.read();
    EXPECT_TRUE(pair.near.has_ended);
  }
  EXPECT_EQ(fabric.card(1).open_devices, 0U);
  one.transport.retry();
  EXPECT_FALSE(Pair(one, two).is_rdma());
  fabric.change(1, [](Card& card) { card.is_up = true; });
  one.transport.retry();
  EXPECT_TRUE(Pair(one, two).is_rdma());
  EXPECT_THAT(one.warnings, ElementsAre("fake1:1 is down"));
}

TEST_F(RdmaLink, PinsThirteenMebibytesFor26NeighboursAndThirtyAtMost) {
  std::vector<Transport::OwnedConnection> connections;
  while (connections.size() < 26) connections.push_back(one.transport.make_connection());
  EXPECT_EQ(fabric.card(1).pinned_bytes, 13 * mebibyte);
  while (connections.size() < 2047) connections.push_back(one.transport.make_connection());
  EXPECT_EQ(fabric.card(1).pinned_bytes, 30 * mebibyte);
  EXPECT_EQ(fabric.card(1).queue_pairs, 256U);
  EXPECT_FALSE(Pair(one, two).is_rdma());
  connections.erase(connections.begin());
  EXPECT_TRUE(Pair(one, two).is_rdma());
  EXPECT_THAT(one.warnings, IsEmpty());
}

TEST_F(RdmaLink, KeepsItsConnectionsAndWarnsOnceWhenItCanPinNoMore) {
  fabric.change(1, [](Card& card) { card.pinnable_bytes = 2 * large_ring_bytes; });
  Pair first(one, two);
  for (int link = 0; link < 2; ++link) EXPECT_FALSE(Pair(one, two).is_rdma());
  EXPECT_TRUE(first.is_rdma() && first.exchange(10));
  EXPECT_THAT(one.warnings, ElementsAre("cannot pin"));
}

TEST_F(RdmaLink, GivesANewConnectionNothingOfTheOneBefore) {
  Pair(one, two).far.write(100);
  EXPECT_TRUE(Pair(one, two).exchange(10));
}

TEST_F(RdmaLink, WakesASleeperAtEachArrivalAndAtNewRoom) {
  Pair pair(one, two);
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(two.transport.arm());
    ASSERT_EQ(pair.far.link->arm(false), std::uint32_t{POLLIN});
    EXPECT_FALSE(two.is_signalled());
    pair.near.write(1);
    EXPECT_TRUE(two.is_signalled());
    two.transport.take_events();
    pair.far.read();
  }
  while (one.transport.poll() || pair.near.link->has_room()) pair.near.write(90'000);
  ASSERT_TRUE(one.transport.arm());
  ASSERT_EQ(pair.near.link->arm(true), std::uint32_t{POLLIN});
  pair.far.read();
  EXPECT_TRUE(one.is_signalled());
}

TEST_F(RdmaLink, DoesNotSleepOverAnArrivalFromBeforeItWasArmed) {
  Pair pair(one, two);
  pair.near.write(1);
  EXPECT_FALSE(two.transport.arm());
  EXPECT_EQ(pair.far.link->arm(false), 0U);
}

// The sender's ring holds the only copy of what the peer's channel has not received.
TEST_F(RdmaLink, KeepsItsLastWriteWhileThePeerDropsWhatItReads) {
  Pair pair(one, two);
  pair.far.open = false;
  pair.near.write(100);
  const ByteView kept = pair.near.link->last_write();
  for (int round = 0; round < 200; ++round) {
    pair.near.write(100);
    pair.far.received = 0;
    pair.read();
  }
  EXPECT_EQ(as_text(kept), as_text(End::stream_at(0, 100)));
}

TEST_F(RdmaLink, GivesUpAHandshakeThatIsNeverAnswered) {
  auto [near, far] = make_socket_pair(SOCK_STREAM | SOCK_NONBLOCK).value();
  const auto handshake = make_handshake(std::move(near), one.transport);
  int probes = 0;
  while (probes < 100 && handshake->probe()) ++probes;
  EXPECT_THAT(probes, testing::AllOf(testing::Gt(2), testing::Lt(100)));
}

TEST_F(RdmaLink, TheLoopbackCheckNamesThePortOrTheFailure) {
  EXPECT_EQ(run_loopback(fabric.driver(1)).value(), "fake1:1");
  fabric.change(1, [](Card& card) { card.drops_writes = true; });
  EXPECT_THAT(run_loopback(fabric.driver(1)).error().message, HasSubstr("failed: lost"));
}

}  // namespace
}  // namespace ferry::link::rdma
