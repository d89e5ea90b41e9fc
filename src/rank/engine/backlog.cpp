#include "rank/engine/backlog.h"

#include <algorithm>

#include "base/timeouts/rank.h"

namespace ferry::rank {

void Backlog::add(Rank sender, std::size_t bytes) {
  bytes_ += bytes;
  if (crowded()) senders_[sender].lead_bytes += static_cast<std::int64_t>(bytes);
}

// The lead falls even while the backlog is not crowded. Otherwise a sender could later be held back
// although none of its messages is left for the program to take.
void Backlog::remove(Rank sender, std::size_t bytes) {
  const bool was_crowded = crowded();
  bytes_ -= bytes;
  Sender& own = senders_[sender];
  const bool was_ahead = own.is_ahead();
  own.lead_bytes -= std::clamp<std::int64_t>(own.lead_bytes, 0, static_cast<std::int64_t>(bytes));
  if (!was_crowded) return;
  own.was_taken_from = true;
  has_news_ |= !crowded() || (was_ahead && !own.is_ahead());
}

bool Backlog::interval_is_over(Instant now, bool withholds_credit) {
  withheld_throughout_ &= withholds_credit;
  return withholds_credit && now >= interval_ends_at_;
}

void Backlog::end_interval(Instant now, bool awaits_a_peer) {
  interval_ends_at_ = now + timeouts::relief_interval;
  const bool has_received = std::exchange(received_, 0) > 0;
  if (!std::exchange(withheld_throughout_, true) || awaits_a_peer || now < frozen_until_) return;
  has_received ? relieve_one() : relieve_many();
  has_news_ = true;
}

void Backlog::note_freezes(Instant now, bool any) {
  frozen_until_ = any ? now + timeouts::freeze_answer_holds : Instant::min();
}

Backlog::Sender* Backlog::next_ahead() {
  for (std::size_t looked = 0; looked < senders_.size(); ++looked) {
    turn_ = (turn_ + 1) % senders_.size();
    if (senders_[turn_].is_ahead()) return &senders_[turn_];
  }
  return nullptr;
}

// The backlog may grow by a quarter, so that a program that needs much waits for few reliefs.
void Backlog::relieve_many() {
  constexpr auto share_bytes_min = std::int64_t{mebibyte};  // any credit is a whole window
  auto left = static_cast<std::int64_t>(bytes_ / 4);
  const std::int64_t ahead = std::ranges::count_if(senders_, &Sender::is_ahead);
  const std::int64_t share = std::max(left / std::max<std::int64_t>(ahead, 1), share_bytes_min);
  for (; left > 0; left -= share) {
    Sender* const sender = next_ahead();
    if (sender == nullptr) return;
    sender->lead_bytes = share_bytes_min - share;
  }
}

// A sender whose messages the program takes will get its credit without a relief.
void Backlog::relieve_one() {
  Sender* const sender = next_ahead();
  if (sender != nullptr && !std::exchange(sender->was_taken_from, false)) sender->lead_bytes = 0;
}

}  // namespace ferry::rank
