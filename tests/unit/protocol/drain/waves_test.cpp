#include "protocol/drain/waves.h"

#include <gmock/gmock.h>

#include <set>

#include "base/overloaded.h"

namespace ferry::protocol::drain {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t rank_bytes = 1'000'000'000;

std::vector<WaveUnit> single_ranks(Rank count) {
  std::vector<WaveUnit> units;
  for (Rank rank = 0; rank < count; ++rank) units.push_back({{rank}, rank_bytes});
  return units;
}

// A full node, on which each step of a wave takes one turn. A core sends 1.5 GB/s.
struct WaveNode {
  using enum Waves::Stage;

  WaveNode(const std::vector<WaveUnit>& all, double link_rate, double write_rate,
           bool is_forced = false)
      : units(all), waves(all, link_rate, is_forced), link(link_rate), written(write_rate) {
    for (const WaveUnit& unit : units) {
      for (const Rank rank : unit.ranks) input.ranks[rank] = {prepared};
    }
  }

  void turn() {
    input.free_cpus += std::erase_if(
        input.ranks, [](auto& it) { return it.second.stage == Waves::Stage::frozen; });
    for (auto& [rank, state] : input.ranks) {
      if (state.stage == sending) state.stage = sent;
      if (state.stage == preparing) state.stage = prepared;
    }
    waves.advance(input);
    for (const Waves::Action& action : waves.take_actions()) perform(action);
  }

  void perform(const Waves::Action& action) {
    std::visit(Overloaded{[&](Waves::Release it) { release(it.rank); },
                          [&](const Waves::Start& it) {
                            for (const Rank rank : it.ranks) input.ranks[rank] = {preparing};
                            for (const Rank rank : it.ranks) transfers[rank] = it.ranks.front() + 1;
                          },
                          [&](Waves::Send it) { send(transfer_of(it.rank), it.precopies); },
                          [&](Waves::Freeze it) {
                            sent_waves.push_back(transfer_of(it.rank));
                            for (const Rank rank : sent_waves.back()) input.ranks[rank] = {frozen};
                          },
                          [&](const Waves::Abandon&) { is_abandoned = true; }, [](const auto&) {}},
               action);
  }

  void release(Rank first) {
    for (const WaveUnit& unit : units) {
      if (unit.ranks.front() != first) continue;
      for (const Rank rank : unit.ranks) input.ranks[rank] = {released};
    }
  }

  std::vector<Rank> transfer_of(Rank member) {
    std::vector<Rank> ranks;
    for (const auto& [rank, state] : input.ranks) {
      if (transfers[rank] == transfers[member]) ranks.push_back(rank);
    }
    return ranks;
  }

  void send(const std::vector<Rank>& ranks, bool precopies) {
    const auto count = static_cast<double>(ranks.size());
    const double rate = std::min(link, 1.5e9 * std::max(input.free_cpus, 1U)) / count;
    const auto left = static_cast<std::uint64_t>(rank_bytes * std::max(0.0, 1 - rate / written));
    for (const Rank rank : ranks) {
      input.ranks[rank] = {sending, move::PrecopyState{.unsent_bytes = left,
                                                       .written_bytes_per_second = written,
                                                       .sent_bytes_per_second = rate}};
    }
    plain_copies += precopies ? 0 : 1;
  }

  // Gives the sizes of all waves so far.
  std::vector<std::size_t> run(std::size_t waves_max = SIZE_MAX) {
    for (int turns = 0; turns < 1000 && !waves.is_done() && sent_waves.size() < waves_max; ++turns)
      turn();
    std::vector<std::size_t> sizes;
    for (const std::vector<Rank>& wave : sent_waves) sizes.push_back(wave.size());
    return sizes;
  }

  std::vector<WaveUnit> units;
  Waves waves;
  double link;
  double written;
  Waves::Input input;
  std::map<Rank, Rank> transfers;  // 0 is the first
  std::vector<std::vector<Rank>> sent_waves;
  int plain_copies = 0;
  bool is_abandoned = false;
};

TEST(Waves, GrowUntilTheirRanksWriteAsFastAsTheLinkCarries) {
  WaveNode node(single_ranks(10), 3e9, 1.2e9);
  EXPECT_THAT(node.run(), ElementsAre(1, 1, 2, 2, 2, 2));
  EXPECT_EQ(node.plain_copies, 0);
}

TEST(Waves, GrowWithTheFreedCoresOnAFastLink) {
  WaveNode node(single_ranks(32), 25e9, 1.2e9);
  EXPECT_THAT(node.run(), ElementsAre(1, 1, 2, 4, 8, 16));
}

TEST(Waves, KeepRanksThatShareMemoryTogetherAndSendThemLast) {
  WaveNode node({{{0}, rank_bytes}, {{1, 2, 3}, 3 * rank_bytes}, {{4}, rank_bytes}}, 25e9, 1e8);
  node.run();
  EXPECT_THAT(node.sent_waves, ElementsAre(ElementsAre(4), ElementsAre(0), ElementsAre(1, 2, 3)));
}

TEST(Waves, AreGivenUpBeforeAnyCommitIfOneRankOutrunsTheLink) {
  WaveNode node(single_ranks(8), 1e9, 4e9);
  EXPECT_THAT(node.run(), IsEmpty());
  EXPECT_TRUE(node.is_abandoned);
}

TEST(Waves, GoOnIfTheyAreForced) {
  EXPECT_THAT(WaveNode(single_ranks(4), 1e9, 4e9, true).run(), ElementsAre(1, 1, 1, 1));
}

TEST(Waves, EndWithOnePlainCopyOnceTheRanksWriteTooFast) {
  WaveNode node(single_ranks(12), 3e9, 1.2e9);
  node.run(2);
  node.written = 10e9;
  EXPECT_THAT(node.run(), ElementsAre(1, 1, 2, 2, 6));
  EXPECT_EQ(node.plain_copies, 2);
}

TEST(Waves, HurryWithoutFreezingTwoTogether) {
  WaveNode node(single_ranks(8), 3e9, 1.2e9);
  node.run(1);
  node.input.reason_to_hurry = "the deadline is near";
  EXPECT_THAT(node.run(), ElementsAre(1, 1, 6));
  EXPECT_EQ(node.plain_copies, 2);
}

TEST(Waves, AreForecastToWinOnlyForLargeCopiesFromHealthyNodes) {
  EXPECT_LT(forecast_waves(single_ranks(15), {}, 3e9, 0), 0.4);
  EXPECT_GT(forecast_waves(single_ranks(15), {}, 3e9, 0.7), 1);
  EXPECT_GT(forecast_waves(single_ranks(4), {}, 12e9, 0), 1);
  EXPECT_GT(forecast_waves(single_ranks(15), {.file_work = 2s}, 3e9, 0), 1);
}

}  // namespace
}  // namespace ferry::protocol::drain
