#include "rank/engine/backlog.h"

#include <algorithm>
#include <ranges>

#include "base/timeouts/rank.h"

namespace ferry::rank {
namespace {

constexpr auto window_bytes = std::int64_t{mebibyte};  // any credit is a whole window

auto streams_of(auto& streams, Rank sender) {
  return std::ranges::subrange(streams.lower_bound({sender, Backlog::Brake::credit}),
                               streams.lower_bound({sender, Backlog::Brake::sender}));
}

// Goes round from the entry after `last`.
template <class Map, class Predicate>
auto next_after(Map& map, typename Map::key_type& last, Predicate is_chosen) {
  const auto start = map.upper_bound(last);
  auto found = std::find_if(start, map.end(), is_chosen);
  if (found == map.end()) found = std::ranges::find_if(map, is_chosen);
  if (found != map.end()) last = found->first;
  return found;
}

}  // namespace

// A sender has a window of credit beyond its lead, and so it may have as much fetched.
bool Backlog::has_lead(const Key& key, const Stream& stream) {
  return stream.lead_bytes >
         (key.second == Brake::credit ? std::int64_t{64 * kibibyte} : window_bytes);
}

bool Backlog::is_held(const Key& key, const Stream& stream) {
  return has_lead(key, stream) && (key.second == Brake::credit || stream.has_offer);
}

bool Backlog::has_lead(const Key& key) const {
  const auto found = streams_.find(key);
  return found != streams_.end() && has_lead(key, found->second);
}

void Backlog::add(Rank sender, std::size_t bytes, Brake brake) {
  bytes_ += bytes;
  if (!crowded() || brake == Brake::sender) return;
  Stream& stream = streams_[{sender, brake}];
  stream.lead_bytes += static_cast<std::int64_t>(bytes);
  stream.is_short =
      brake == Brake::credit ? bytes <= always_buffered_bytes_max : brake == Brake::fetch_of_short;
}

// What is left of a relief lapses with the crowding, since the room may be gone by the next time.
void Backlog::remove(Rank sender, std::size_t bytes) {
  const bool was_crowded = crowded();
  bytes_ -= bytes;
  if (needed_bytes_ > 0 && bytes_ <= needed_bytes_ / 2) known_bytes_ = needed_bytes_;
  if (known_bytes_ > 0 && bytes_ <= crowded_bytes / 2) interval_ends_at_ = Instant::min();
  if (!was_crowded) return;
  auto left = static_cast<std::int64_t>(bytes);
  for (auto& [key, stream] : streams_of(streams_, sender)) take_from_lead(key, stream, left);
  if (crowded()) return;
  streams_.clear();
  rare_relief_at_ = never;
  held_throughout_ = false;
  has_news_ = true;
}

void Backlog::take_from_lead(const Key& key, Stream& stream, std::int64_t& bytes) {
  const bool had_lead = has_lead(key, stream);
  const std::int64_t taken = std::clamp<std::int64_t>(stream.lead_bytes, 0, bytes);
  stream.lead_bytes -= taken;
  bytes -= taken;
  stream.was_taken_from = stream.is_being_taken_from = true;
  has_news_ |= had_lead && !has_lead(key, stream);
}

void Backlog::note_awaited(Rank sender) {
  for (auto& [key, stream] : streams_of(streams_, sender)) stream.is_awaited = true;
}

void Backlog::note_offer(const Key& key) {
  if (const auto found = streams_.find(key); found != streams_.end())
    found->second.has_offer = true;
}

bool Backlog::interval_is_over(Instant now, bool holds_senders_back) {
  held_throughout_ &= holds_senders_back;
  return holds_senders_back && now >= interval_ends_at_;
}

protocol::FreezeQuestion Backlog::end_interval(Instant now, bool awaits_a_peer) {
  interval_ends_at_ = now + timeouts::relief_interval;
  const bool has_received = std::exchange(received_, 0) > 0;
  for (auto& [key, stream] : streams_) {
    if (awaits_a_peer || !is_held(key, stream)) stream.due = Relief::none;
    if (!awaits_a_peer && is_held(key, stream))
      stream.due = std::max(stream.due, relief_for(stream, has_received));
  }
  if (has_received && held_throughout_ && !awaits_a_peer) give_one_its_turn();
  held_throughout_ = true;
  slow_intervals_ = std::exchange(has_slow_peers_, false) ? slow_intervals_ + 1 : 0;
  for (auto& [key, stream] : streams_)
    stream.is_awaited = stream.is_being_taken_from = stream.has_offer = false;
  return {.stands_still = std::exchange(stands_still_, false) && !has_received};
}

Backlog::Relief Backlog::relief_for(const Stream& stream, bool has_received) const {
  constexpr int slow_intervals = timeouts::slow_relief_interval / timeouts::relief_interval;
  // Every MPI buffers such messages without limit, and programs count on that.
  const bool is_short = stream.is_short;
  const bool is_passed_over =
      !stream.is_being_taken_from && (stream.is_awaited || (is_short && has_received));
  const bool ends_slow_wait = (slow_intervals_ + 1) % slow_intervals == 0 ||
                              (is_short && slow_intervals_ >= slow_intervals);
  const bool may_be_stuck = !has_received && (!has_slow_peers_ || ends_slow_wait);
  if (held_throughout_ && (may_be_stuck || is_passed_over)) return Relief::quarter;
  return bytes_ < known_bytes_ && !has_slow_peers_ ? Relief::known_need : Relief::none;
}

// A sender whose messages the program takes will get on without a relief.
void Backlog::give_one_its_turn() {
  const auto found =
      next_after(streams_, turn_, [](auto& each) { return is_held(each.first, each.second); });
  if (found != streams_.end() && !std::exchange(found->second.was_taken_from, false))
    found->second.due = std::max(found->second.due, Relief::window);
}

void Backlog::relieve(Instant now, const protocol::FreezeAnswer& answer) {
  if (!answer.amid_freezes && answer.room_bytes >= mebibyte) {
    spare_the_programs_memory(now, answer.room_bytes);
    share_out(answer.room_bytes);
  }
  for (auto& [key, stream] : streams_) stream.due = Relief::none;
}

// The program may yet allocate what is free. So messages that its MPI might have left with their
// senders get only a share of that at the quick rate. But two ranks whose sends wait for each
// other will get no further without more.
void Backlog::spare_the_programs_memory(Instant now, std::uint64_t room_bytes) {
  if (bytes_ < room_bytes / 4) return;
  const bool is_rare_turn = now >= rare_relief_at_;
  bool has_used_turn = false;
  for (auto& [key, stream] : streams_) {
    if (stream.due == Relief::known_need) stream.due = Relief::none;
    if (stream.due == Relief::none || stream.is_short || stream.is_head_to_head) continue;
    has_used_turn |= is_rare_turn || rare_relief_at_ == never;
    if (!is_rare_turn) stream.due = Relief::none;
  }
  if (!has_used_turn) return;
  rare_relief_at_ = now + timeouts::slow_relief_interval;
  stands_still_ = is_rare_turn;
}

// The backlog may grow by a quarter, so that a program that needs much waits for few reliefs. What
// it has once needed and then taken, it gets again in one.
void Backlog::share_out(std::uint64_t room_bytes) {
  const auto is_due = [](const auto& each) { return each.second.due >= Relief::known_need; };
  const auto is_quick = [](const auto& each) { return each.second.due == Relief::quarter; };
  for (auto& [key, stream] : streams_) {
    if (stream.due == Relief::window) stream.lead_bytes = 0;
    has_news_ |= stream.due != Relief::none;
  }
  const std::int64_t chosen = std::ranges::count_if(streams_, is_due);
  if (chosen == 0) return;
  std::uint64_t goal_bytes = std::min<std::uint64_t>(known_bytes_, room_bytes / 4);
  if (std::ranges::any_of(streams_, is_quick)) {
    goal_bytes = std::max(goal_bytes, bytes_ + std::min<std::uint64_t>(bytes_ / 4, room_bytes));
    needed_bytes_ = std::max<std::size_t>(needed_bytes_, goal_bytes);
  }
  auto left = static_cast<std::int64_t>(goal_bytes) - static_cast<std::int64_t>(bytes_);
  const std::int64_t share = std::max(left / chosen, window_bytes);
  for (std::int64_t served = 0; left > 0 && served < chosen; left -= share, ++served)
    next_after(streams_, served_last_, is_due)->second.lead_bytes = window_bytes - share;
}

}  // namespace ferry::rank
