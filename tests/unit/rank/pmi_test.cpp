#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/codec.h"
#include "rank/pmi/placement.h"
#include "rank/pmi/table.h"

namespace ferry::rank::pmi {
namespace {

TEST(PmiTable, AgreesWithAMapOnRandomEntries) {
  std::mt19937 random(1);
  const auto text = [&](std::size_t length_max) {
    std::string result(random() % length_max, 'a');
    const unsigned noise = 1 + random() % 400;
    for (char& character : result) {
      if (random() % noise == 0) character = static_cast<char>(1 + random() % 255);
    }
    return result;
  };
  std::vector<Entry> entries;
  std::map<std::string, std::string> expected;
  for (int count = 0; count < 5000; ++count) {
    entries.push_back({text(300), text(1024)});
    expected[entries.back().key] = entries.back().value;
  }
  const Table table = make_table(entries);
  for (const auto& [key, value] : expected) {
    EXPECT_EQ(find(table, key), value);
    EXPECT_EQ(find(table, key + "?!"), std::nullopt);
  }
  EXPECT_EQ(entries_of(table).size(), expected.size());
  EXPECT_EQ(make_table(entries_of(table)).blocks, table.blocks);
}

TEST(PmiTable, FindsNothingInAnEmptyTable) {
  EXPECT_EQ(find(make_table({}), "key"), std::nullopt);
}

TEST(PmiTable, TakesAFewBytesForEachRank) {
  constexpr std::size_t ranks = 16'384;
  std::vector<Entry> entries;
  entries.reserve(ranks);
  for (std::size_t rank = 0; rank < ranks; ++rank) {
    entries.push_back({fmt::format("2147450879-{}-key0", rank),
                       fmt::format("bXRsLm9maS40LjEAMTQAMDAwNAA{:08x}AAAAAAAA-", rank)});
  }
  EXPECT_LT(encode(make_table(entries)).size(), 12 * ranks);
}

TEST(PmiPlacement, SpellsBlocksAsMpichDoes) {
  EXPECT_EQ(process_mapping({0, 1, 2, 3}), "(vector,(0,4,1))");
  EXPECT_EQ(process_mapping({0, 0, 1, 1, 2, 4}), "(vector,(0,2,2),(2,1,1),(4,1,1))");
}

}  // namespace
}  // namespace ferry::rank::pmi
