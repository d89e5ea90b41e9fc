#include "agent/link_broker/inboxes.h"

#include <gtest/gtest.h>

namespace ferry::agent {
namespace {

using protocol::RankReport;

TEST(Inboxes, ARankArrivesToTheInboxOfACallThatWasParkedForIt) {
  Inboxes inboxes;
  InboxMemory parked = inboxes.of(3, 0).value();
  const std::weak_ptr given = parked;
  inboxes.on_rank_change(3, std::nullopt);
  inboxes.on_rank_change(3, RankReport{.rank = 3});
  parked.reset();
  ASSERT_FALSE(given.expired());
  EXPECT_EQ(inboxes.of(3, 0).value(), given.lock());
}

TEST(Inboxes, KeepsNoneForARankOrAProgramThatIsGone) {
  const std::array<std::optional<RankReport>, 3> ends{std::nullopt, RankReport{.exited = true},
                                                      RankReport{.program = {.number = 1}}};
  for (const auto& end : ends) {
    Inboxes inboxes;
    const std::weak_ptr gone = inboxes.of(0, 0).value();
    const std::weak_ptr other = inboxes.of(1, 0).value();
    inboxes.on_rank_change(0, end);
    EXPECT_TRUE(gone.expired());
    EXPECT_FALSE(other.expired());
  }
}

}  // namespace
}  // namespace ferry::agent
