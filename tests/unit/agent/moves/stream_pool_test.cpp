#include "agent/moves/stream_pool.h"

#include <gtest/gtest.h>

#include <future>
#include <numeric>

#include "image/local_route.h"

namespace ferry::agent {
namespace {

constexpr std::size_t width = 2;
constexpr Rank rank_count = 12;

class Pools : public testing::Test {
 protected:
  Pools() {
    std::vector<Rank> ranks(rank_count);
    std::iota(ranks.begin(), ranks.end(), 0);
    source = std::make_shared<StreamPool>(Side::source, width, ranks);
    destination = std::make_shared<StreamPool>(Side::destination, width, ranks);
  }

  ~Pools() override { destination->cancel_all(); }

  void add_lane() {
    image::LocalRoute route = image::LocalRoute::make(width).value();
    for (std::size_t index = 0; index < width; ++index) {
      EXPECT_EQ(source->add(lanes, index, std::move(route.sending[index])), index + 1 == width);
      destination->add(lanes, index, std::move(route.receiving[index]));
    }
    ++lanes;
  }

  static Bytes message(Rank rank, int turn) { return Bytes(1000, std::byte(16 * rank + turn)); }

  // In each turn a message goes out on every stream, and the first stream brings it back.
  Result<> send(Rank rank, int turns) const {
    const StreamPool::Lane streams = source->stand_ins(rank);
    for (int turn = 0; turn < turns; ++turn) {
      for (const auto& stream : streams) FERRY_TRY(stream->write(message(rank, turn)));
      FERRY_TRY(expect(*streams.front(), message(rank, turn)));
      FERRY_TRY(source->give_back(rank));
    }
    return {};
  }

  Result<> receive(Rank rank, int turns) const {
    const StreamPool::Lane streams = destination->stand_ins(rank);
    for (int turn = 0; turn < turns; ++turn) {
      for (const auto& stream : streams) FERRY_TRY(expect(*stream, message(rank, turn)));
      FERRY_TRY(streams.front()->write(message(rank, turn)));
    }
    return destination->give_back(rank);
  }

  static Result<> expect(Stream& stream, const Bytes& expected) {
    Bytes found(expected.size());
    FERRY_TRY(stream.read(std::span(found).first(7)));
    FERRY_TRY(stream.read(std::span(found).subspan(7)));
    return found == expected ? Result<>() : fail("another rank's bytes");
  }

  void start(Rank rank, int turns) {
    ends.push_back(std::async(std::launch::async, [=, this] { return send(rank, turns); }));
    ends.push_back(std::async(std::launch::async, [=, this] { return receive(rank, turns); }));
  }

  void expect_all_succeed() {
    for (auto& end : ends) EXPECT_TRUE(end.get());
  }

  std::shared_ptr<StreamPool> source;
  std::shared_ptr<StreamPool> destination;
  std::uint16_t lanes = 0;
  std::vector<std::future<Result<>>> ends;
};

TEST_F(Pools, ManyRanksTakeTurnsOnFewLanes) {
  for (int lane = 0; lane < 3; ++lane) add_lane();
  for (Rank rank = 0; rank < rank_count; ++rank) start(rank, 10);
  expect_all_succeed();
}

TEST_F(Pools, ARankThatFailsAtTheDestinationCostsOnlyItsOwnLane) {
  add_lane();
  ASSERT_TRUE(source->stand_ins(0).front()->write(message(0, 0)));
  start(1, 2);
  destination->cancel(0);
  EXPECT_FALSE(source->give_back(0));
  EXPECT_TRUE(source->cancel(0));
  add_lane();
  expect_all_succeed();
}

TEST_F(Pools, ARankThatIsCancelledWhileItWaitsBreaksNoLane) {
  start(0, 1);
  EXPECT_FALSE(source->cancel(0));
  EXPECT_FALSE(destination->cancel(0));
  for (auto& end : std::exchange(ends, {})) EXPECT_FALSE(end.get());
  add_lane();
  start(1, 1);
  expect_all_succeed();
}

}  // namespace
}  // namespace ferry::agent
