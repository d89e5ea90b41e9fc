// The order of a chase, against programs whose writes follow a formula.
#include "image/precopy/chase_order.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/bytes.h"

namespace ferry::image {
namespace {

constexpr std::size_t chased_pieces = 500;
constexpr std::uint64_t chased_piece_bytes = 2 * mebibyte;

// The pieces that a program writes between one look and the next, 4 ms later.
using PieceWrites = std::function<std::vector<std::size_t>(std::size_t look)>;

PieceWrites sweeping(std::size_t pieces_a_look, std::size_t first = 170,
                     std::size_t among = chased_pieces) {
  return [=](std::size_t look) {
    std::vector<std::size_t> written;
    for (std::size_t i = 0; i < pieces_a_look; ++i)
      written.push_back((first + look * pieces_a_look + i) % among);
    return written;
  };
}

struct ChaseRun {
  ChaseRun(const PieceWrites& writes, std::size_t sent_a_look) {
    for (std::size_t look = 0; !order.is_time_to_freeze() && look < 5000; ++look) {
      order.on_look(writes(look), Instant() + (look + 1) * 4ms);
      for (std::size_t i = 0; i < sent_a_look; ++i) {
        const std::optional<std::size_t> piece = order.take(0);
        if (piece) order.on_sent(*piece);
        sent += piece ? 1 : 0;
      }
    }
    EXPECT_TRUE(order.is_time_to_freeze());
  }

  std::uint64_t left() const { return order.dirty_bytes() / chased_piece_bytes; }

  ChaseOrder order{std::vector(chased_pieces, chased_piece_bytes), 300ms, Instant()};
  std::size_t sent = 0;
};

TEST(ChaseOrder, SendsEachPieceOfASweepOnce) {
  const ChaseRun run(sweeping(4), 5);
  EXPECT_LE(run.sent, 510U);
  EXPECT_LE(run.left(), 6U);
  EXPECT_NEAR(run.order.written_bytes_per_second(), 4 * chased_piece_bytes / 4e-3, 1e7);
  EXPECT_NEAR(run.order.sent_bytes_per_second(), 5 * chased_piece_bytes / 4e-3, 1e7);
}

// The halos of 40 pieces are exchanged when the last of them has been updated.
TEST(ChaseOrder, LetsAPieceRestUntilItsHalosAreWritten) {
  const auto with_halos = [](std::size_t look) {
    return look % 11 < 10 ? sweeping(4, 0)(look - look / 11) : sweeping(40, 0)(look / 11);
  };
  const ChaseRun run(with_halos, 6);
  EXPECT_LE(run.left(), 32U);
  EXPECT_LE(run.sent, 1100U);
}

TEST(ChaseOrder, LeavesHotPiecesToTheFreeze) {
  const ChaseRun run([](std::size_t) { return sweeping(30)(0); }, 5);
  EXPECT_EQ(run.order.hot_bytes(), 30 * chased_piece_bytes);
  EXPECT_LE(run.left(), 36U);
  EXPECT_LE(run.sent, 490U);
}

TEST(ChaseOrder, SendsCleanMemoryThoughTheRestOutrunsTheLink) {
  const ChaseRun run(sweeping(4, 0, 100), 2);
  EXPECT_LE(run.left(), 100U);
}

TEST(ChaseOrder, GivesUpOnASweepThatOutrunsTheLink) {
  const ChaseRun run(sweeping(8), 4);
  EXPECT_LE(run.left(), 270U);
  EXPECT_LE(run.sent, 600U);
}

TEST(ChaseOrder, KeepsAPieceOnItsStreamWithinARound) {
  ChaseOrder order({chased_piece_bytes}, 1s, Instant());
  const std::vector<std::size_t> written{0};
  order.on_look({}, Instant() + 1s);
  ASSERT_EQ(order.take(1), 0U);
  order.on_sent(0);
  order.on_look(written, Instant() + 2s);
  EXPECT_FALSE(order.take(0));
  EXPECT_FALSE(order.claim_unsent(0));
  order.begin_round();
  order.on_look({}, Instant() + 3s);
  EXPECT_EQ(order.take(0), 0U);
}

}  // namespace
}  // namespace ferry::image
