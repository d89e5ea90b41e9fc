#include "protocol/relay/routes.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace ferry::protocol::relay {
namespace {

// Rank 0, of nodes that have ten ranks each.
class RoutesTest : public testing::Test {
 protected:
  static constexpr int never_changes = 1000;

  RoutesTest() : routes(0, 200, *std::pmr::new_delete_resource()) { routes.arrive(0, 10); }

  int bursts_until_change(Rank first, Rank count, bool is_relayed, std::size_t bytes = 100) {
    for (Rank peer = first; peer < first + count; ++peer)
      routes.note_link(peer, peer / 10, is_relayed);
    for (int bursts = 1; bursts < never_changes; ++bursts) {
      for (Rank peer = first; peer < first + count; ++peer) routes.note_message(peer, bytes);
      if (!routes.end_burst().empty()) return bursts;
    }
    return never_changes;
  }

  Routes routes;
};

TEST_F(RoutesTest, OnlyTheLinksOfAnAllToAllStayRelayedAndNoDirectOneChanges) {
  EXPECT_EQ(bursts_until_change(10, 9, true), 32);
  EXPECT_EQ(bursts_until_change(20, 60, true), never_changes);
  EXPECT_EQ(bursts_until_change(100, 60, false), never_changes);
}

TEST_F(RoutesTest, OnlyANewLinkDependsOnTheCountOfDirectOnes) {
  routes.choose(1, false);
  routes.choose(2, true);
  EXPECT_FALSE(routes.relays(1, true) || routes.relays(3, false));
  EXPECT_TRUE(routes.relays(2, false) && routes.relays(3, true));
}

TEST_F(RoutesTest, TheFirstGreetingsAfterAMoveAreDirectOnAFullNodeToo) {
  routes.arrive(0, 128);
  routes.choose(1, true);
  EXPECT_EQ(routes.first_direct_links(), 8);
  routes.leave();
  EXPECT_EQ(routes.first_direct_links(), 32);
  EXPECT_FALSE(routes.relays(1, false));
}

TEST_F(RoutesTest, LoneLongAndLocalMessagesGoDirect) {
  EXPECT_EQ(bursts_until_change(10, 1, true), 32);
  EXPECT_EQ(bursts_until_change(20, 1, true, mebibyte), 1);
  EXPECT_EQ(bursts_until_change(1, 9, true), 32);
  EXPECT_EQ(bursts_until_change(30, 5, false), never_changes);
  EXPECT_EQ(bursts_until_change(40, 10, false, 4 * kibibyte), never_changes);
}

TEST_F(RoutesTest, OnAFullNodeALinkBecomesDirectLater) {
  routes.arrive(0, 128);
  EXPECT_EQ(bursts_until_change(10, 9, true), 128);
  EXPECT_EQ(bursts_until_change(100, 60, true), never_changes);
}

}  // namespace
}  // namespace ferry::protocol::relay
