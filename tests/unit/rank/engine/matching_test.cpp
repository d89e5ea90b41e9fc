// The hash tables against the rule as MPI states it: a search from the oldest.
#include "rank/engine/matching.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace ferry::rank {
namespace {

constexpr int steps = 20'000;

class MatchingTest : public testing::Test {
 protected:
  Label some_label() { return {static_cast<Rank>(chance() % 5), chance() % 64}; }

  Pattern some_pattern() {
    constexpr std::array<std::uint64_t, 4> masks{0, 0, 32, 31};
    const Label label = some_label();
    return {chance() % 3 == 0 ? any_rank : label.peer, label.tag, masks[chance() % masks.size()]};
  }

  // The queue grows to some hundreds and drains again, several times.
  bool should_add(int step) { return chance() % 10 < (step % 5000 < 1000 ? 8U : 1U); }

  static bool accepts(const Pattern& pattern, const Label& label) {
    const std::uint64_t ignored = pattern.ignored_tag_bits;
    return (label.tag | ignored) == (pattern.tag | ignored) &&
           (label.peer == pattern.source || any_rank == pattern.source);
  }

  std::mt19937 chance{1};
  std::pmr::unsynchronized_pool_resource memory;
};

TEST_F(MatchingTest, AMessageTakesTheOldestReceiveThatFits) {
  ReceiveQueue queue(memory);
  std::list<Receive> plain;
  for (int step = 0; step < steps; ++step) {
    if (should_add(step)) {
      Receive& receive = plain.emplace_back();
      receive.pattern = some_pattern();
      receive.context = &receive;
      queue.add(receive);
    } else if (step % 10 == 0 && !plain.empty()) {
      ASSERT_EQ(queue.take_by_context(&plain.back()), &plain.back());
      plain.pop_back();
    } else {
      const Label label = some_label();
      const auto oldest = std::ranges::find_if(
          plain, [&](const Receive& receive) { return accepts(receive.pattern, label); });
      ASSERT_EQ(queue.take_match(label), oldest == plain.end() ? nullptr : &*oldest);
      if (oldest != plain.end()) plain.erase(oldest);
    }
  }
}

TEST_F(MatchingTest, AReceiveTakesTheOldestMessageThatFits) {
  UnexpectedQueue queue(memory);
  std::list<Unexpected> plain;
  for (int step = 0; step < steps; ++step) {
    if (should_add(step)) {
      plain.emplace_back().label = some_label();
      queue.add(plain.back());
      continue;
    }
    const Pattern pattern = some_pattern();
    const auto oldest = std::ranges::find_if(
        plain, [&](const Unexpected& message) { return accepts(pattern, message.label); });
    ASSERT_EQ(queue.find(pattern), oldest == plain.end() ? nullptr : &*oldest);
    if (oldest == plain.end()) continue;
    queue.remove(*oldest);
    plain.erase(oldest);
  }
}

}  // namespace
}  // namespace ferry::rank
