#include "cli/watch/reboot_turns.h"

#include <gmock/gmock.h>

namespace ferry::cli {
namespace {

using enum Standing;
using testing::ElementsAre;
using testing::IsEmpty;

TEST(RebootTurns, EachSpareMakesRoomForOneNode) {
  EXPECT_THAT(choose_reboot_turns(std::array{stays, waits, waits, waits, spare, spare}),
              ElementsAre(1, 2));
  EXPECT_THAT(choose_reboot_turns(std::array{leaves, waits, spare}), IsEmpty());
}

TEST(RebootTurns, ANodeThatWillReturnIsWaitedFor) {
  EXPECT_THAT(choose_reboot_turns(std::array{waits, waits, returns}), IsEmpty());
}

TEST(RebootTurns, WithoutSparesOneNodeLeavesAtATime) {
  EXPECT_THAT(choose_reboot_turns(std::array{waits, waits}), ElementsAre(0));
  EXPECT_THAT(choose_reboot_turns(std::array{leaves, waits}), IsEmpty());
}

}  // namespace
}  // namespace ferry::cli
