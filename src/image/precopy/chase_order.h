// Decides which piece of a running process's memory goes next, and when the freeze should come.
//
// A program that sweeps through its memory returns last to the piece that it has just written. So
// that piece goes first, and hardly any piece goes twice. This class has no I/O, clock or thread.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"

namespace ferry::image {

class ChaseOrder {
 public:
  // The sizes are those of the pieces, by address. All of them are dirty at first.
  ChaseOrder(const std::vector<std::uint64_t>& sizes, Duration patience, Instant now);

  // These pieces have changed since the last look.
  void on_look(std::span<const std::size_t> written, Instant now);

  // Within a round a piece keeps to one stream, since a second stream could overtake the first.
  void begin_round();
  std::optional<std::size_t> take(std::size_t stream);
  void on_sent(std::size_t piece) { pieces_[piece].state = State::clean; }
  // Gives the stream a dirty piece that no stream has had in this round. The piece stays dirty.
  std::optional<std::size_t> claim_unsent(std::size_t stream);

  enum class State : std::uint8_t { dirty, on_its_way, clean };
  State state_of(std::size_t piece) const { return pieces_[piece].state; }

  // These are as of the last look.
  bool is_time_to_freeze() const { return is_time_to_freeze_; }
  std::uint64_t dirty_bytes() const { return dirty_bytes_; }
  std::uint64_t hot_bytes() const { return hot_bytes_; }  // of those, written too often to chase
  double written_bytes_per_second() const;                // a piece counts once for each visit
  double sent_bytes_per_second() const;                   // while pieces were waiting

 private:
  struct Piece {
    std::uint64_t bytes = 0;
    State state = State::dirty;
    std::optional<std::size_t> stream;
    std::uint32_t visits = 0;
    std::uint32_t writes = 0;  // that were seen in the last visit
    Instant visited_at;        // the first of those
    Instant written_at;        // the last of those
  };

  void note_write(Piece& piece);
  void learn_rest();
  bool is_hot(const Piece& piece) const;
  bool is_due(const Piece& piece) const;
  void fill_queue();
  void judge();

  std::vector<Piece> pieces_;
  std::vector<std::size_t> queue_;  // the pieces that are due; the last one goes first
  const Duration patience_;
  const Instant began_;
  Instant now_;      // of the last look
  Duration rest_{};  // most visits are over after this time
  std::uint64_t visited_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;  // since the last look
  std::uint64_t busy_bytes_ = 0;  // sent between looks, with more waiting
  Duration busy_time_{};
  std::uint64_t dirty_bytes_ = 0;
  std::uint64_t hot_bytes_ = 0;

  // The chase last made a gain at that time, with so much dirty, and has sent so much since.
  Instant gained_at_;
  std::uint64_t dirty_bytes_at_gain_ = 0;
  std::uint64_t sent_bytes_since_gain_ = 0;
  bool is_time_to_freeze_ = false;
};

}  // namespace ferry::image
