#include "protocol/home/store_table.h"

#include <gmock/gmock.h>

#include "protocol/home/verdict.h"

namespace ferry::protocol::home {
namespace {

using enum StoreStage;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

StoreEntry copy(std::uint64_t id, std::vector<RankEpoch> ranks) {
  return {1, "n1", id, "", "n0", live, std::move(ranks)};
}

StoreEntry store(std::uint64_t id, StoreStage stage) {
  return {1, "n1", id, "/" + std::to_string(id), "n0", stage};
}

TEST(StoreTable, ACopyIsOwedUntilItsStoresAreKnown) {
  StoreTable table;
  table.merge({copy(1, {{0, 1}})});
  EXPECT_FALSE(judge({{"n1"}}, table, Detail::all).is_complete);
  table.merge({store(1, removed)});
  EXPECT_THAT(table.open(), IsEmpty());
}

TEST(StoreTable, AStoreIsObsoleteOnceAllItsRanksHaveLeftWhateverTheOrderOfTheNews) {
  const StoreEntries news{store(1, arriving), copy(1, {{0, 1}, {1, 1}}), copy(2, {{0, 2}}),
                          store(2, removed)};
  std::array order{0, 1, 2, 3};
  do {
    StoreTable table;
    for (const int index : order) table.merge({news[index]});
    EXPECT_THAT(table.owed(), ElementsAre(Field(&StoreEntry::path, "/1")));
    table.merge({copy(3, {{1, 2}})});
    EXPECT_EQ(table.latest(store(1, arriving)).stage, obsolete);
  } while (std::ranges::next_permutation(order).found);
}

TEST(StoreTable, ForgetsOnlyCopiesThatAreRemovedAndSuperseded) {
  StoreTable table;
  table.merge({copy(1, {{0, 1}, {1, 1}}), store(1, removed)});  // the latest of rank 1
  table.merge({copy(2, {{0, 2}}), store(2, live)});             // may be on a disk
  table.merge({copy(3, {{0, 3}}), store(3, removed), copy(4, {{0, 4}}), store(4, removed)});
  table.merge({copy(5, {{0, 5}}), store(5, live), at_stage(copy(6, {}), obsolete)});
  table.merge({at_stage(copy(7, {}), obsolete), store(7, removed)});
  const StoreEntries open = table.open();
  table.forget_spent_copies({4});
  std::set<std::uint64_t> left;
  for (const StoreEntry& entry : table.all()) left.insert(entry.copy);
  EXPECT_THAT(left, ElementsAre(1, 2, 4, 5, 6));
  EXPECT_EQ(table.open(), open);
  table.merge({copy(3, {{0, 3}}), store(3, live)});  // from a stale report
  EXPECT_THAT(table.owed(), ElementsAre(Field(&StoreEntry::path, "/5")));
}

TEST(StoreTable, KeepsATraceOfAFirstNodeWhoseMovesHaveAllFailed) {
  StoreTable table;
  table.merge({store(1, removed), store(2, removed), store(3, removed)});
  table.forget_spent_copies({});
  EXPECT_THAT(table.all(), ElementsAre(Field(&StoreEntry::first_node, "n0")));
}

TEST(StoreTable, AReportDoesNotGrowWithTheNumberOfMoves) {
  StoreTable table;
  for (std::uint64_t id = 1; id <= 500; ++id)
    table.merge({copy(id, {{0, id}}), store(id, removed)});
  EXPECT_LT(table.for_report().size(), 40U);
}

}  // namespace
}  // namespace ferry::protocol::home
