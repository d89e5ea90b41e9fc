// Ranks that arrive together and greet each other.
#include "unit/protocol/directory/fixture.h"

namespace ferry::protocol::directory {
namespace {

class GreetingsTest : public LinkRouterTest {
 protected:
  static constexpr Rank first = remote_rank;
  static constexpr Rank second = remote_rank + 1;

  GreetingsTest() {
    for (const Rank rank : {first, second}) router.hold(rank, now);
    for (const Rank rank : {first, second}) router.expect_greetings(rank);
    router.arrived(first, 1, {}, now);
    router.dial(first, {second, {7, 70}}, now);
    EXPECT_TRUE(only<Place>(wait(1s)).empty());
    router.arrived(second, 1, {}, now);
    EXPECT_TRUE(only<Place>(router.take_actions()).empty());
  }
};

TEST_F(GreetingsTest, TwoMakeOneLinkWithTheHigherGeneration) {
  router.dial(second, {first, {6, 60}}, now);
  const auto join = the<Join>();
  EXPECT_EQ(join.call.callee.rank, second);
  EXPECT_EQ(join.incoming().greeting.generation, 7U);
  EXPECT_EQ(join.incoming().greeting.received, 70U);
  EXPECT_EQ(join.connected().generation, 7U);
  EXPECT_EQ(join.connected().received, 60U);
  router.end_greetings(second, now);
  EXPECT_TRUE(only<Place>(wait(1min)).empty());
}

TEST_F(GreetingsTest, OneThatIsNotReturnedBecomesACall) {
  router.end_greetings(second, now);
  EXPECT_EQ(the<Place>().call.callee.location, (Location{0, 1}));
}

TEST_F(GreetingsTest, ARankThatLeavesAgainIsNotJoined) {
  router.hold(first, now);
  router.dial(second, {first, {6, 60}}, now);
  EXPECT_EQ(the<Place>().call.caller.rank, second);
}

TEST_F(GreetingsTest, AJoinThatFailsBecomesTwoCalls) {
  router.dial(second, {first, {6, 60}}, now);
  router.on_join_failed(the<Join>(), now);
  EXPECT_EQ(only<Place>(router.take_actions()).size(), 2U);
}

}  // namespace
}  // namespace ferry::protocol::directory
