#include "image/group_memory/group_memory.h"

#include <fcntl.h>

#include "image/group_memory/arrival.h"
#include "image/group_memory/departure.h"
#include "image/trace/remote_memory.h"
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

using Pass = GroupMemoryArrival::Pass;

TEST(GroupMemoryHoldings, EachHolderCountsItsShareAndNoneMayStayBehind) {
  const GroupMemoryPtr memory = must(GroupMemory::create(7, gibibyte));
  ASSERT_EQ(fallocate(must(memory->open()).get(), 0, 0, 4 * mebibyte), 0);
  const std::array holders{std::make_shared<GroupMemoryHoldings>(),
                           std::make_shared<GroupMemoryHoldings>()};
  for (const auto& holdings : holders) holdings->add(memory);
  EXPECT_EQ(holders[0]->size().share_bytes, 2 * mebibyte);
  EXPECT_TRUE(check_no_holder_stays(holders));
  EXPECT_FALSE(check_no_holder_stays(std::span(holders).first(1)));
  holders[1]->release(7);
  EXPECT_EQ(holders[0]->size().share_bytes, 4 * mebibyte);
  EXPECT_TRUE(check_no_holder_stays(std::span(holders).first(1)));
}

// A sparse memory, of which 20 MiB are in use and have gone ahead.
class GroupMemoryMove : public testing::Test {
 protected:
  static constexpr std::uint64_t used_bytes = 20 * mebibyte;
  static constexpr Address far = 500 * gibibyte;

  GroupMemoryMove() {
    must(source.write(0, Bytes(used_bytes, std::byte{9})));
    auto received = std::async(std::launch::async, [this] { receive_ahead(); });
    PrecopyProgress progress;
    for (int rank = 0; rank < 2; ++rank)
      must(departure.send_ahead(*memory, route.sending, progress));
    must(send_message(route.first(), Stage(Sections())));
    received.get();
  }

  void receive_ahead() {
    for (;;) {
      const auto stage = must(receive_message<Stage>(*route.receiving.front()));
      if (!std::holds_alternative<Section>(stage)) return;
      const auto state = must(decode<GroupMemoryState>(std::get<Section>(stage).bytes));
      arrival = must(GroupMemoryArrival::find_or_add(state));
      must(arrival->receive(state, Pass::ahead, route.receiving, {}));
    }
  }

  Result<> finish(const FreeMemory& free_memory = {}) {
    const GroupMemoryState state = departure.describe_frozen(*memory);
    const auto sent =
        std::async(std::launch::async, [&] { return departure.send_rest(*memory, route.sending); });
    arrival = must(GroupMemoryArrival::find_or_add(state));
    Result<> received = arrival->receive(state, Pass::last, route.receiving, free_memory);
    if (!received) route.first().cancel();
    sent.wait();
    return received;
  }

  const GroupMemoryPtr memory = must(GroupMemory::create(1, 2 * far));
  const RemoteMemory source = RemoteMemory::of_file(must(memory->open()));
  const Route route;
  GroupMemoryDeparture departure;
  std::shared_ptr<GroupMemoryArrival> arrival;
};

TEST_F(GroupMemoryMove, TheFreezeSendsChangedPagesNewPagesAndNewHoles) {
  must(source.store<char>(5, 1));
  must(source.store<char>(far, 2));
  ASSERT_EQ(fallocate(must(memory->open()).get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                      mebibyte, page_bytes),
            0);
  EXPECT_GE(route.first().written, used_bytes);
  EXPECT_FALSE(arrival->is_complete());
  must(finish());
  EXPECT_TRUE(arrival->is_complete());
  EXPECT_LT(route.first().written, used_bytes + mebibyte);
  EXPECT_FALSE(departure.describe_frozen(*memory).pass);
  const RemoteMemory copy = RemoteMemory::of_file(must(arrival->memory()->open()));
  EXPECT_EQ(must(copy.load<char>(5)), 1);
  EXPECT_EQ(must(copy.load<char>(far)), 2);
  EXPECT_EQ(must(copy.load<char>(mebibyte)), 0);
  EXPECT_EQ(must(copy.load<char>(used_bytes - 1)), 9);
}

TEST_F(GroupMemoryMove, TheFreezeFailsIfWhatWentAheadHasBeenDiscarded) {
  arrival.reset();
  EXPECT_THAT(error_of(finish()), testing::HasSubstr("went ahead are gone"));
  EXPECT_FALSE(arrival->is_complete());
}

TEST_F(GroupMemoryMove, GrowthBeyondTheFreeMemoryIsRefused) {
  must(source.write(far, Bytes(8 * mebibyte, std::byte{1})));
  EXPECT_THAT(error_of(finish([] { return 4 * mebibyte; })),
              testing::HasSubstr("too little memory"));
}

}  // namespace
}  // namespace ferry::image
