#include "protocol/group.h"

#include <gmock/gmock.h>

namespace ferry::protocol {
namespace {

using ::testing::ElementsAre;

TEST(GroupOfRanks, IsTheRanksThatBeganOnOneNode) {
  const JobSpec spec{.first_nodes = {2, 0, 2, 0, 1}};
  const std::vector<Group> groups = groups_of(spec, std::vector<Rank>{2, 3, 0});
  ASSERT_EQ(groups.size(), 2);
  EXPECT_EQ(groups[0].id, group_of(spec, 1));
  EXPECT_THAT(groups[0].ranks, ElementsAre(3));
  EXPECT_EQ(groups[1].id.home, 2);
  EXPECT_THAT(groups[1].ranks, ElementsAre(2, 0));
}

TEST(GroupOfRanks, IsOneRankIfTheRanksAreIndependent) {
  const JobSpec spec{.first_nodes = {0, 0}, .independent_ranks = true};
  EXPECT_NE(group_of(spec, 0), group_of(spec, 1));
  EXPECT_EQ(group_of(spec, 1).home, 0);
}

}  // namespace
}  // namespace ferry::protocol
