#include "agent/moves/courtesy.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace ferry::agent {
namespace {

// The probe takes two periods, of which the first only fills buffers.
constexpr Duration probe_period = 40ms;
constexpr std::uint64_t probe_bytes_min = 2 * mebibyte;
constexpr Duration period = 20ms;
constexpr Duration memory = 2s;  // after which the link may be another

// A few scattered pages neither measure a link nor fill it. Any delay is then the network's own.
constexpr double trickle_bytes_per_second = 25e6;

constexpr Duration queueing_delay_max = 300us;
constexpr double decrease = 0.7;
constexpr double increase = 1.01;

// Of the best rate seen. A job that fills the link by itself must not hold up its own drain for
// ever.
constexpr double share_min = 0.35;

// A rate that stays so near its floor may rest on a probe during which this node hardly ran.
constexpr double near_floor = 1.5;

}  // namespace

std::uint64_t Courtesy::bytes_per_second(Instant now) const {
  return now - noted_at_ > memory ? 0 : static_cast<std::uint64_t>(rate_);
}

void Courtesy::note(std::uint64_t bytes, Duration queueing_delay, Instant now) {
  if (now - noted_at_ > memory) *this = {};
  noted_at_ = now;
  // Until pages flow there is nothing to measure.
  if (rate_ == 0 && period_bytes_ < probe_bytes_min && !warmed_up_) period_began_ = now;
  period_bytes_ += bytes;
  period_delay_min_ = std::min(period_delay_min_, queueing_delay);
  if (now - period_began_ < (rate_ == 0 ? probe_period : period)) return;
  end_period(static_cast<double>(period_bytes_) / to_seconds(now - period_began_));
  period_began_ = now;
  period_bytes_ = 0;
  period_delay_min_ = Duration::max();
  if (rate_ == 0 || rate_ > near_floor * rate_min_) trusted_at_ = now;
  if (now - trusted_at_ < memory) return;
  rate_ = 0;
  warmed_up_ = false;
}

void Courtesy::end_period(double achieved_rate) {
  if (!std::exchange(warmed_up_, true)) return;
  rate_min_ = std::max(rate_min_, share_min * achieved_rate);
  const bool queued = period_delay_min_ > queueing_delay_max;
  if (rate_ == 0) {
    if (queued && achieved_rate > trickle_bytes_per_second) rate_ = decrease * achieved_rate;
  } else if (queued) {
    rate_ = std::max(rate_min_, decrease * rate_);
  } else if (achieved_rate > rate_ / 2) {
    rate_ *= increase;
  }
}

}  // namespace ferry::agent
