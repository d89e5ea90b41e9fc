#include "rank/collectives/board.h"

#include "rank/collectives/copying.h"

namespace ferry::rank::collectives {
namespace {

// Processors fetch cache lines in pairs.
constexpr std::size_t line_pair_bytes = 128;

}  // namespace

// One cache line, so that a short post reaches its reader in one transfer.
struct alignas(64) Board::Cell {
  static constexpr std::size_t bytes_max = 32;

  std::atomic<std::uint64_t> step;  // written last
  Address address;
  std::uint32_t first_block;  // of a longer post
  std::array<std::byte, bytes_max> bytes;
};

struct Board::Common {
  alignas(line_pair_bytes) std::atomic<bool> is_closed;
  // For each seat: one more than the seat whose rank must wake it, or 0.
  alignas(line_pair_bytes) std::array<std::atomic<std::uint16_t>, seats_max> wakers;
};

struct Board::SeatMemory {
  alignas(line_pair_bytes) std::atomic<std::uint64_t> last_finished;
  alignas(line_pair_bytes) std::atomic<bool> has_sleepers;
  std::atomic<std::uint64_t> first_late_step;  // set once, by any rank, when the board is closed
  alignas(line_pair_bytes) std::array<Cell, steps_ahead_max> cells;
  std::array<std::byte, block_count * block_bytes> blocks;
};

const std::size_t Board::common_bytes = sizeof(Common);
const std::size_t Board::seat_bytes = sizeof(SeatMemory);

Board::Board(std::byte* memory, int seat_count, int own_seat)
    : common_(reinterpret_cast<Common*>(memory)),
      seats_(reinterpret_cast<SeatMemory*>(common_ + 1)),
      seat_count_(seat_count),
      own_seat_(own_seat) {}

Board::Cell& Board::cell_of(int seat, std::uint64_t step) const {
  return seats_[seat].cells[step % steps_ahead_max];
}

// Short posts go round the first few blocks, so that the others never get pages.
Board::BlockRange Board::blocks_for(std::size_t bytes) const {
  constexpr std::size_t blocks_in_use_min = 16;
  if (bytes <= Cell::bytes_max) return {next_block_, 0};
  const std::size_t count = (bytes + block_bytes - 1) / block_bytes;
  return {next_block_ + count <= std::max(blocks_in_use_min, 4 * count) ? next_block_ : 0, count};
}

std::uint64_t Board::step_that_frees_room(std::uint64_t step, std::size_t bytes) const {
  std::uint64_t last = step - std::min(step, steps_ahead_max);
  const auto [first, count] = blocks_for(bytes);
  for (const std::uint64_t each : std::span(last_step_in_block_).subspan(first, count))
    last = std::max(last, each);
  return last;
}

std::byte* Board::take_room(std::uint64_t step, std::size_t bytes) {
  Cell& cell = cell_of(own_seat_, step);
  const auto [first, count] = blocks_for(bytes);
  if (count == 0) return cell.bytes.data();
  std::ranges::fill(std::span(last_step_in_block_).subspan(first, count), step);
  room_block_ = static_cast<std::uint32_t>(first);
  next_block_ = first + count;
  return &seats_[own_seat_].blocks[first * block_bytes];
}

bool Board::publish(std::uint64_t step, const Address& address) {
  Cell& cell = cell_of(own_seat_, step);
  _mm_sfence();  // for the stores of a PartWriter
  cell.address = address;
  cell.first_block = room_block_;
  cell.step = step;
  // The next post is often as long.
  if (const auto [first, count] = blocks_for(address.all_bytes()); count > 0)
    prefetch_for_writing({&seats_[own_seat_].blocks[first * block_bytes], address.all_bytes()});
  return has_come_in_time(own_seat_, step);
}

// For a post that the caller has seen. If the board is still open after that, whoever later looks
// for the seat's last post sees it too. Otherwise the first rank to look decides for all.
bool Board::has_come_in_time(int seat, std::uint64_t step) const {
  if (!is_closed()) [[likely]]
    return true;
  return step < decide_first_late_step(seat);
}

std::uint64_t Board::decide_first_late_step(int seat) const {
  std::atomic<std::uint64_t>& first_late_step = seats_[seat].first_late_step;
  if (std::uint64_t unset = 0; first_late_step == unset) {
    std::uint64_t last = 0;
    for (const Cell& cell : seats_[seat].cells) last = std::max(last, cell.step.load());
    first_late_step.compare_exchange_strong(unset, last + 1);
  }
  return first_late_step;
}

std::optional<Board::Post> Board::find(int seat, std::uint64_t step) const {
  const Cell& cell = cell_of(seat, step);
  if (cell.step != step || !has_come_in_time(seat, step)) return std::nullopt;
  if (cell.address.all_bytes() <= Cell::bytes_max) return Post{cell.address, cell.bytes.data()};
  return Post{cell.address, &seats_[seat].blocks[cell.first_block * block_bytes]};
}

void Board::prefetch(int seat, std::uint64_t step) const {
  __builtin_prefetch(&cell_of(seat, step));
}

void Board::finish(std::uint64_t step) {
  seats_[own_seat_].last_finished = step;
}

std::uint64_t Board::last_finished_by(int seat) const {
  return seats_[seat].last_finished;
}

void Board::close() {
  common_->is_closed = true;
  for (int seat = 0; seat < seat_count_; ++seat) decide_first_late_step(seat);
}

bool Board::is_closed() const {
  return common_->is_closed;
}

void Board::ask_to_be_woken_by(int seat) {
  common_->wakers[own_seat_] = static_cast<std::uint16_t>(seat + 1);
  seats_[seat].has_sleepers = true;
}

bool Board::has_sleepers() const {
  return seats_[own_seat_].has_sleepers;
}

std::optional<int> Board::take_sleeper() {
  seats_[own_seat_].has_sleepers = false;
  for (int seat = 0; seat < seat_count_; ++seat) {
    auto own = static_cast<std::uint16_t>(own_seat_ + 1);
    std::atomic<std::uint16_t>& waker = common_->wakers[seat];
    if (waker == own && waker.compare_exchange_strong(own, 0)) return seat;
  }
  return std::nullopt;
}

}  // namespace ferry::rank::collectives
