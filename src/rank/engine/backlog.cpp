#include "rank/engine/backlog.h"

#include <algorithm>

#include "base/timeouts/rank.h"

namespace ferry::rank {

void Backlog::add(Rank sender, std::size_t bytes) {
  constexpr std::size_t short_bytes_max = 8 * kibibyte;
  bytes_ += bytes;
  if (!is_full()) return;
  senders_[sender].lead_bytes += static_cast<std::int64_t>(bytes);
  senders_[sender].sends_short_messages = bytes <= short_bytes_max;
}

// The lead falls even while the backlog is not full. Otherwise a sender could later be held back
// although none of its messages is left for the program to take.
void Backlog::remove(Rank sender, std::size_t bytes) {
  const bool was_crowded = crowded();
  const bool was_full = is_full();
  bytes_ -= bytes;
  if (bytes_ <= needed_bytes_ / 2) full_bytes_ = std::max(full_bytes_, needed_bytes_);
  Sender& own = senders_[sender];
  const bool was_ahead = own.is_ahead();
  own.lead_bytes -= std::clamp<std::int64_t>(own.lead_bytes, 0, static_cast<std::int64_t>(bytes));
  if (!was_crowded) return;
  own.was_taken_from = own.is_being_taken_from = true;
  has_news_ |= !crowded() || was_full != is_full() || (was_ahead && !own.is_ahead());
}

bool Backlog::interval_is_over(Instant now, bool withholds_credit) {
  withheld_throughout_ &= withholds_credit;
  return withholds_credit && now >= interval_ends_at_;
}

void Backlog::end_interval(Instant now, bool awaits_a_peer) {
  interval_ends_at_ = now + timeouts::relief_interval;
  const bool has_received = std::exchange(received_, 0) > 0;
  if (std::exchange(withheld_throughout_, true) && !awaits_a_peer && now >= frozen_until_)
    relieve(has_received);
  slow_intervals_ = std::exchange(has_slow_peers_, false) ? slow_intervals_ + 1 : 0;
  for (Sender& sender : senders_) sender.is_awaited = sender.is_being_taken_from = false;
}

void Backlog::note_freezes(Instant now, bool any) {
  frozen_until_ = any ? now + timeouts::freeze_answer_holds : Instant::min();
}

Backlog::Sender* Backlog::next(Choice is_chosen) {
  for (std::size_t looked = 0; looked < senders_.size(); ++looked) {
    turn_ = (turn_ + 1) % senders_.size();
    if ((senders_[turn_].*is_chosen)()) return &senders_[turn_];
  }
  return nullptr;
}

void Backlog::relieve(bool has_received) {
  constexpr int slow_intervals = timeouts::slow_relief_interval / timeouts::relief_interval;
  if (room_bytes_ < mebibyte) return;
  has_news_ = true;
  const bool is_due = !has_slow_peers_ || (slow_intervals_ + 1) % slow_intervals == 0;
  if (!has_received && is_due) return relieve_many(&Sender::is_ahead);
  // Every MPI buffers such messages without limit, and programs count on that.
  if (!has_received && slow_intervals_ >= slow_intervals)
    relieve_many(&Sender::is_ahead_with_short_messages);
  relieve_many(&Sender::is_passed_over);
  if (has_received) relieve_one();
}

// The backlog may grow by a quarter, so that a program that needs much waits for few reliefs.
void Backlog::relieve_many(Choice is_chosen) {
  constexpr auto share_bytes_min = std::int64_t{mebibyte};  // any credit is a whole window
  auto left = static_cast<std::int64_t>(std::min<std::uint64_t>(bytes_ / 4, room_bytes_));
  const std::int64_t chosen = std::ranges::count_if(senders_, is_chosen);
  if (chosen == 0) return;
  needed_bytes_ = std::max(needed_bytes_, bytes_ + static_cast<std::size_t>(left));
  const std::int64_t share = std::max(left / chosen, share_bytes_min);
  for (; left > 0; left -= share) {
    Sender* const sender = next(is_chosen);
    if (sender == nullptr) return;
    sender->lead_bytes = share_bytes_min - share;
  }
}

// A sender whose messages the program takes will get its credit without a relief.
void Backlog::relieve_one() {
  Sender* const sender = next(&Sender::is_ahead);
  if (sender != nullptr && !std::exchange(sender->was_taken_from, false)) sender->lead_bytes = 0;
}

}  // namespace ferry::rank
