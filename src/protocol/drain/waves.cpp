#include "protocol/drain/waves.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/hostlist.h"

namespace ferry::protocol::drain {
namespace {

// Typical costs, for the forecast. journal/where-a-drain-goes.md has the measurements.
constexpr double seconds_per_wave = 0.07;
constexpr double seconds_per_digested_byte = 0.03e-9;
constexpr double seconds_per_byte_without_free_cpu = 0.5e-9;

// Waves keep the job on the source for this many times as long as a plain copy does.
constexpr double length_over_plain_copy = 1.5;

// A wave may write this share of what is sent, so that its pre-copy catches up.
constexpr double share_of_rate_to_write = 0.9;

// Of a wave's memory, left for its freeze. With more than the first, the next wave is smaller. With
// more than the second, waves gain too little to be worth their commits.
constexpr double left_share_to_shrink = 0.1;
constexpr double left_share_max = 0.5;

// A window of the whole node must not be the wave that has no free core. Among equals the lowest
// rank goes last, since it carries the first transfer's local files.
std::deque<WaveUnit> in_order_of_leaving(std::vector<WaveUnit> units) {
  std::ranges::reverse(units);
  std::ranges::stable_sort(units, {}, [](const WaveUnit& unit) { return unit.ranks.size(); });
  return {units.begin(), units.end()};
}

}  // namespace

// The waves double in size at best, and the link limits them to a few ranks at worst.
double forecast_waves(const std::vector<WaveUnit>& units, const Cargo& local_files,
                      double link_bytes_per_second, double slowdown) {
  double bytes = 1;
  double largest = 0;
  for (const WaveUnit& unit : units) {
    bytes += static_cast<double>(unit.bytes);
    if (unit.ranks.size() > 1) largest = std::max(largest, static_cast<double>(unit.bytes));
  }
  const auto count = static_cast<double>(units.size());
  const auto doublings = static_cast<double>(std::bit_width(units.size() - 1));
  const double waves = std::min(count, 2 + 2 * doublings);
  const double file_seconds = to_seconds(local_files.file_work);
  const double lost =
      waves * (seconds_per_wave + file_seconds) + largest / link_bytes_per_second +
      seconds_per_digested_byte * bytes +
      seconds_per_byte_without_free_cpu * static_cast<double>(in_order_of_leaving(units)[0].bytes);
  return lost / (bytes / link_bytes_per_second + file_seconds) + length_over_plain_copy * slowdown;
}

Waves::Waves(std::vector<WaveUnit> units, double link_bytes_per_second, bool is_forced)
    : is_forced_(is_forced),
      waiting_(in_order_of_leaving(std::move(units))),
      link_bytes_per_second_(link_bytes_per_second) {
  FERRY_CHECK(waiting_.size() > 1);
}

bool Waves::is_releasing(Rank rank) const {
  return std::ranges::any_of(waves_, [rank](const Wave& wave) {
    return wave.awaited == Stage::released && std::ranges::count(wave.ranks, rank) > 0;
  });
}

void Waves::advance(const Input& input) {
  const auto is_here = [&](Rank rank) { return input.ranks.contains(rank); };
  if (!waves_.empty() && std::ranges::none_of(waves_.front().ranks, is_here)) waves_.pop_front();
  if (!input.reason_to_hurry.empty()) hurry(input.reason_to_hurry, input);
  if (waves_.empty() && !waiting_.empty() && !is_hurried_) return take_wave(next_size(input));
  if (waves_.empty() && !waiting_.empty()) {
    Wave& rest = waves_.emplace_back(Wave{.awaited = Stage::prepared});
    while (!waiting_.empty()) add_unit(rest);
  }
  if (!waves_.empty() && is_at(waves_.front(), Stage::sent, input)) freeze(input);
  for (Wave& wave : waves_) lead(wave, input);
  if (waves_.size() == 1 && waves_.front().awaited == Stage::sent && !waiting_.empty() &&
      !is_hurried_)
    take_wave(next_size(input));
}

void Waves::hurry(const std::string& reason, const Input& input) {
  if (std::exchange(is_hurried_, true)) return;
  if (waves_sent_ == 0) {
    waiting_.clear();
    waves_.clear();
    actions_.emplace_back(Abandon{reason});
    return;
  }
  actions_.emplace_back(Explain{"the other ranks go at once, as " + reason});
  if (waves_.empty()) return;
  for (const Rank rank : waves_.front().ranks) {
    if (input.ranks.contains(rank) && input.ranks.at(rank).stage == Stage::sending)
      actions_.emplace_back(CutShort{rank});
  }
}

void Waves::take_wave(std::size_t units) {
  Wave& wave = waves_.emplace_back();
  while (wave.units < units && !waiting_.empty()) {
    actions_.emplace_back(Release{waiting_.front().ranks.front()});
    add_unit(wave);
  }
}

void Waves::add_unit(Wave& wave) {
  std::ranges::copy(waiting_.front().ranks, std::back_inserter(wave.ranks));
  std::ranges::sort(wave.ranks);
  wave.bytes += waiting_.front().bytes;
  ++wave.units;
  waiting_.pop_front();
}

bool Waves::is_at(const Wave& wave, Stage stage, const Input& input) {
  return wave.awaited == stage && std::ranges::all_of(wave.ranks, [&](Rank rank) {
           return input.ranks.contains(rank) && input.ranks.at(rank).stage == stage;
         });
}

void Waves::lead(Wave& wave, const Input& input) {
  if (is_at(wave, Stage::released, input)) {
    wave.awaited = Stage::prepared;
    actions_.emplace_back(Start{wave.ranks});
  } else if (&wave == &waves_.front() && is_at(wave, Stage::prepared, input)) {
    wave.awaited = Stage::sent;
    wave.free_cpus = input.free_cpus;
    actions_.emplace_back(Send{wave.ranks.front(), !is_hurried_});
  }
}

void Waves::freeze(const Input& input) {
  if (!is_hurried_ && learn_from(waves_.front(), input) > left_share_max && !is_forced_)
    hurry("the ranks write faster than a wave is sent", input);
  if (waves_.empty()) return;
  ++waves_sent_;
  waves_.front().awaited = Stage::frozen;
  actions_.emplace_back(Freeze{waves_.front().ranks.front()});
}

// Returns the share of its memory that one unit would leave, if it had the whole link.
double Waves::learn_from(const Wave& wave, const Input& input) {
  double unsent = 0;
  double hot = 0;
  double written = 0;
  double sent = 0;
  for (const Rank rank : wave.ranks) {
    const move::PrecopyState state = input.ranks.at(rank).precopy.value_or(move::PrecopyState());
    unsent += static_cast<double>(state.unsent_bytes);
    hot += static_cast<double>(state.hot_bytes);
    written += state.written_bytes_per_second;
    sent += state.sent_bytes_per_second;
  }
  const double bytes = std::max(static_cast<double>(wave.bytes), 1.0);
  actions_.emplace_back(Explain{fmt::format(
      "wave {}, ranks {}: they write {:.0f} MB/s, {:.0f} MB/s were sent, and {:.0f} of {:.0f} MB "
      "are left",
      waves_sent_ + 1, compress_ranges(wave.ranks), written / 1e6, sent / 1e6, unsent / 1e6,
      bytes / 1e6)});
  link_bytes_per_second_ = std::max(link_bytes_per_second_, sent);
  sent_per_cpu_second_ = std::max(sent_per_cpu_second_, sent / std::max(wave.free_cpus, 1U));
  written_per_unit_ = written / static_cast<double>(wave.units);
  // The next wave has its size already, so this limit is for the one after it.
  const bool fell_behind = wave.units > 1 && (unsent - hot) / bytes > left_share_to_shrink;
  size_max_ =
      fell_behind ? wave.units / 2 : std::max(size_max_, (written > 0 ? 4 : 2) * wave.units);
  if (written == 0) return (wave.units > 1 ? hot : unsent) / bytes;
  const double outrun = std::max(0.0, 1 - link_bytes_per_second_ / written_per_unit_);
  return std::min(unsent / bytes, hot / bytes + outrun);
}

// The ranks of the wave that is being sent will have left their cores by then.
std::size_t Waves::next_size(const Input& input) const {
  if (written_per_unit_ == 0) return size_max_;
  const std::size_t cpus = input.free_cpus + (waves_.empty() ? 0 : waves_.front().ranks.size());
  const double rate =
      std::min(link_bytes_per_second_, sent_per_cpu_second_ * static_cast<double>(cpus));
  return static_cast<std::size_t>(std::clamp(share_of_rate_to_write * rate / written_per_unit_, 1.0,
                                             static_cast<double>(size_max_)));
}

}  // namespace ferry::protocol::drain
