#include "image/precopy/chase_order.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "base/timeouts/chase.h"

namespace ferry::image {
namespace {

// A fast link carries this much in less time than the freeze needs for its digests.
constexpr std::uint64_t caught_up_bytes = 12 * mebibyte;

// A field is written by its update, and again by its halos. A piece with more writes is hot.
constexpr std::uint32_t writes_in_a_visit_max = 2;

// The process has come round once it has returned to one in so many of the pieces that it writes.
constexpr int visited_per_revisited_piece = 8;

// A chase gains if at least this share of what it sends stays clean.
constexpr double share_kept_min = 0.15;

// A chase is judged only by this part of the memory or more. Its first pieces go in vain until it
// has learnt how long they must rest.
constexpr std::uint64_t dirty_bytes_per_judged_byte = 4;

// A chase that gains no more waits for a moment at which it is within this factor of its best.
constexpr double near_best = 1.25;

}  // namespace

ChaseOrder::ChaseOrder(const std::vector<std::uint64_t>& sizes, Duration patience, Instant now)
    : patience_(patience), began_(now), now_(now), gained_at_(now) {
  for (const std::uint64_t bytes : sizes) {
    pieces_.push_back({bytes});
    dirty_bytes_at_gain_ = dirty_bytes_ += bytes;
  }
}

void ChaseOrder::on_look(std::span<const std::size_t> written, Instant now) {
  if (!queue_.empty()) {
    busy_time_ += now - now_;
    busy_bytes_ += sent_bytes_;
  }
  sent_bytes_since_gain_ += std::exchange(sent_bytes_, 0);
  now_ = now;
  for (const std::size_t piece : written) note_write(pieces_[piece]);
  learn_rest();
  fill_queue();
  judge();
}

void ChaseOrder::note_write(Piece& piece) {
  if (piece.visits == 0 || now_ - piece.written_at > timeouts::chase_visit_gap_max) {
    ++piece.visits;
    piece.writes = 0;
    piece.visited_at = now_;
    visited_bytes_ += piece.bytes;
  }
  ++piece.writes;
  piece.written_at = now_;
  piece.state = State::dirty;
}

void ChaseOrder::learn_rest() {
  std::vector<Duration> lengths;
  for (const Piece& piece : pieces_) {
    if (piece.bytes >= mebibyte && piece.visits > 0 && piece.writes <= writes_in_a_visit_max)
      lengths.push_back(piece.written_at - piece.visited_at);
  }
  if (lengths.empty()) return;
  const auto long_one = lengths.begin() + std::ssize(lengths) * 9 / 10;
  std::ranges::nth_element(lengths, long_one);
  rest_ = *long_one;
}

bool ChaseOrder::is_hot(const Piece& piece) const {
  return piece.writes > writes_in_a_visit_max &&
         now_ - piece.written_at <= timeouts::chase_visit_gap_max;
}

bool ChaseOrder::is_due(const Piece& piece) const {
  const bool is_resting = piece.writes == 1 && now_ < piece.visited_at + rest_;
  return piece.state == State::dirty && !is_resting && !is_hot(piece);
}

// Once the process has come round, the pieces that it has left out are cold, and go first. Until
// then they go last. Most sweeps run upwards, so they go downwards from the sweep's head.
void ChaseOrder::fill_queue() {
  const std::size_t count = pieces_.size();
  std::size_t head = count - 1;
  Instant newest = began_;
  const auto visited = [&](std::uint32_t times) {
    return std::ranges::count_if(pieces_, [=](const Piece& it) { return it.visits >= times; });
  };
  const bool has_come_round = visited(2) * visited_per_revisited_piece > visited(1);
  queue_.clear();
  for (std::size_t i = 0; i < count; ++i) {
    const Piece& piece = pieces_[i];
    if (is_due(piece)) queue_.push_back(i);
    if (piece.bytes < mebibyte || piece.writes != 1 || piece.visited_at < newest) continue;
    head = i;
    newest = piece.visited_at;
  }
  std::ranges::sort(queue_, {}, [&](std::size_t i) {
    const Piece& piece = pieces_[i];
    return std::tuple((piece.visits == 0) == has_come_round, piece.visited_at,
                      (i + count - 1 - head) % count);
  });
}

void ChaseOrder::judge() {
  dirty_bytes_ = hot_bytes_ = 0;
  for (const Piece& piece : pieces_) {
    if (piece.state == State::dirty) dirty_bytes_ += piece.bytes;
    if (piece.state == State::dirty && is_hot(piece)) hot_bytes_ += piece.bytes;
  }
  const auto dirty = static_cast<double>(dirty_bytes_);
  const auto best = static_cast<double>(dirty_bytes_at_gain_);
  if (best - dirty > share_kept_min * static_cast<double>(sent_bytes_since_gain_)) {
    gained_at_ = now_;
    dirty_bytes_at_gain_ = dirty_bytes_;
    sent_bytes_since_gain_ = 0;
  }
  const bool can_judge =
      queue_.empty() || sent_bytes_since_gain_ >= dirty_bytes_ / dirty_bytes_per_judged_byte;
  const Duration wait = dirty <= near_best * best ? patience_ : 2 * patience_;
  is_time_to_freeze_ =
      dirty_bytes_ - hot_bytes_ <= caught_up_bytes || (can_judge && now_ > gained_at_ + wait);
}

void ChaseOrder::begin_round() {
  queue_.clear();
  for (Piece& piece : pieces_) piece.stream.reset();
}

std::optional<std::size_t> ChaseOrder::take(std::size_t stream) {
  const auto next = std::find_if(queue_.rbegin(), queue_.rend(), [&](std::size_t piece) {
    return pieces_[piece].stream.value_or(stream) == stream;
  });
  if (next == queue_.rend()) return std::nullopt;
  const std::size_t index = *next;
  queue_.erase(std::prev(next.base()));
  Piece& piece = pieces_[index];
  piece.state = State::on_its_way;
  piece.stream = stream;
  sent_bytes_ += piece.bytes;
  return index;
}

std::optional<std::size_t> ChaseOrder::claim_unsent(std::size_t stream) {
  const auto found = std::ranges::find_if(
      pieces_, [](const Piece& piece) { return piece.state == State::dirty && !piece.stream; });
  if (found == pieces_.end()) return std::nullopt;
  found->stream = stream;
  return found - pieces_.begin();
}

double ChaseOrder::sent_bytes_per_second() const {
  return busy_bytes_ > 0 ? static_cast<double>(busy_bytes_) / to_seconds(busy_time_) : 0;
}

double ChaseOrder::written_bytes_per_second() const {
  return now_ > began_ ? static_cast<double>(visited_bytes_) / to_seconds(now_ - began_) : 0;
}

}  // namespace ferry::image
