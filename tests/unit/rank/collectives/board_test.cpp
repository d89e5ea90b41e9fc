#include "rank/collectives/board.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <thread>

namespace ferry::rank::collectives {
namespace {

// A writer, a reader and a rank that leaves run at once.
TEST(Board, AllAgreeOnWhichPostsCameBeforeItWasClosed) {
  constexpr std::uint64_t steps = Board::steps_ahead_max;
  const std::size_t bytes = Board::common_bytes + 3 * Board::seat_bytes;
  for (std::uint64_t trial = 0; trial < 1000; ++trial) {
    auto* const memory = static_cast<std::byte*>(
        mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    const auto read_until = [&](int seat, std::uint64_t enough) {
      Board board(memory, 3, seat);
      std::uint64_t seen = 0;
      while (seen < enough && !board.is_closed())
        board.find(0, seen + 1) ? void(++seen) : std::this_thread::yield();
      board.close();
      while (board.find(0, seen + 1)) ++seen;
      return seen;
    };
    std::uint64_t published = 0;
    std::uint64_t read = 0;
    std::uint64_t copied = 0;
    {
      const std::jthread reader([&] { read = read_until(1, steps); });
      const std::jthread writer([&] {
        Board board(memory, 3, 0);
        while (published < steps && board.publish(published + 1, {.count = 3})) ++published;
      });
      copied = read_until(2, trial % steps);
    }
    munmap(memory, bytes);
    ASSERT_EQ(read, published);
    ASSERT_EQ(copied, published);
  }
}

}  // namespace
}  // namespace ferry::rank::collectives
