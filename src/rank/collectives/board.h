// The memory that a team shares, as one of its ranks uses it. No call here waits.
//
// All ranks of a team count the same steps. In a step a rank may write one post at its seat, which
// its readers read in place. Any rank may close the board at any moment, and needs nothing of the
// others for that. Each post is then either on the board for all of its readers or for none.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "rank/collectives/call.h"

namespace ferry::rank::collectives {

// Readers are consecutive places. Each has its own part of the post, unless the stride is 0.
struct Address {
  bool includes(int place) const { return place >= first && place < first + count; }
  std::size_t all_bytes() const { return std::size_t{stride} * (count - 1) + bytes; }
  ByteView part_for(int place, const std::byte* post) const {
    return {post + std::size_t{stride} * (place - first), bytes};
  }

  std::uint16_t first = 0;
  std::uint16_t count = 0;
  std::uint32_t bytes = 0;  // for each reader
  std::uint32_t stride = 0;
  Notes notes = 0;
  std::uint32_t stamp = 0;  // see carrier.h
};

class Board {
 public:
  static constexpr std::size_t post_bytes_max = 128 * kibibyte;
  static constexpr int seats_max = 1024;
  static constexpr std::uint64_t steps_ahead_max = 64;
  static const std::size_t common_bytes;
  static const std::size_t seat_bytes;

  struct Post {
    Address address;
    const std::byte* start = nullptr;
  };

  // The memory starts as zeros. Steps start at 1.
  Board(std::byte* memory, int seat_count, int own_seat);
  int seat_count() const { return seat_count_; }
  int own_seat() const { return own_seat_; }

  // ---- Writing.

  // All ranks of the team must have finished this step before the post may be written.
  std::uint64_t step_that_frees_room(std::uint64_t step, std::size_t bytes) const;
  std::byte* take_room(std::uint64_t step, std::size_t bytes);
  // Returns false if the board was closed too early for the post. Then nobody reads it.
  bool publish(std::uint64_t step, const Address& address);

  // ---- Reading.

  // A post stays as it is until this rank has finished the step.
  std::optional<Post> find(int seat, std::uint64_t step) const;
  void prefetch(int seat, std::uint64_t step) const;
  void finish(std::uint64_t step);
  std::uint64_t last_finished_by(int seat) const;

  // Afterwards, a post that find() does not give never comes.
  void close();
  bool is_closed() const;

  // ---- Sleeping.

  // The rank at that seat will wake this one after its next step or post. Look again before the
  // sleep.
  void ask_to_be_woken_by(int seat);
  bool has_sleepers() const;
  // The seat of one that has asked this rank. Call it until it has none.
  std::optional<int> take_sleeper();

 private:
  static constexpr std::size_t block_bytes = 4 * kibibyte;
  static constexpr std::size_t block_count = 4 * post_bytes_max / block_bytes;
  struct Cell;
  struct Common;
  struct SeatMemory;
  struct BlockRange {
    std::size_t first;
    std::size_t count;
  };

  BlockRange blocks_for(std::size_t bytes) const;
  Cell& cell_of(int seat, std::uint64_t step) const;
  bool has_come_in_time(int seat, std::uint64_t step) const;
  std::uint64_t decide_first_late_step(int seat) const;

  Common* const common_;
  SeatMemory* const seats_;
  const int seat_count_;
  const int own_seat_;
  std::uint32_t room_block_ = 0;  // kept out of the cell, whose readers would take its line back
  std::size_t next_block_ = 0;
  std::array<std::uint64_t, block_count> last_step_in_block_{};
};

}  // namespace ferry::rank::collectives
