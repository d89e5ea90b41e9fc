#include "protocol/drain/precopy_budget.h"

#include <algorithm>
#include <utility>

#include "base/timeouts/image.h"
#include "base/timeouts/planner.h"

namespace ferry::protocol::drain {
namespace {

// The loss that is risked, as shares of the most that can be saved and of what is likely to be.
constexpr double share_of_possible_saving = 0.08;
constexpr double share_of_likely_saving = 0.5;

// By the time that they have sent this much, all pre-copies have paid for their start.
constexpr double share_sent_min = 0.05;

// Of the time that clean pages would take in the freeze.
double share_saved(double slowdown) {
  return std::max(0.0, 1 - slowdown / move::precopy_share_of_link);
}

// At least what the agent has taken from one rank, and at most all that it has used.
double seconds_taken_by_agent(const Pace& before, const Pace& after) {
  const double seen =
      (drag_between(before, after) - after.slowdown) * to_seconds(after.length - before.length);
  return std::max(to_seconds(after.held_up - before.held_up),
                  std::min(seen, to_seconds(after.agent_ran - before.agent_ran)));
}

}  // namespace

bool may_precopy_pay(Duration copy_time, Duration preparation, double slowdown) {
  const double cost = slowdown * to_seconds(preparation + timeouts::dirty_sampling_min);
  return cost <= std::max(to_seconds(timeouts::negligible_loss),
                          share_of_likely_saving * share_saved(slowdown) * to_seconds(copy_time));
}

void PrecopyBudget::update(std::span<const move::PrecopyState> precopies, const Pace& pace,
                           bool has_spare_cpus, double link_bytes_per_second) {
  Look now{pace};
  for (const move::PrecopyState& each : precopies) {
    now.unsent_bytes += static_cast<double>(each.unsent_bytes);
    now.hot_bytes += static_cast<double>(std::min(each.hot_bytes, each.unsent_bytes));
  }
  if (!last_) last_ = heating_since_ = now;
  const Look before = *std::exchange(last_, now);
  update_heating(now);

  const double on_slow_node = pace.slowdown * to_seconds(pace.length - before.pace.length);
  const double held_up = has_spare_cpus ? 0 : seconds_taken_by_agent(before.pace, pace);
  const double saved =
      std::max(0.0, before.unsent_bytes - now.unsent_bytes) / link_bytes_per_second;
  debt_seconds_ = std::max(0.0, debt_seconds_ + on_slow_node + held_up - saved);

  // Pages that the ranks write before the freeze are sent in vain.
  const double cold_seconds = (now.unsent_bytes - now.hot_bytes) / link_bytes_per_second;
  saved_seconds_ += saved;
  if (saved_seconds_ > share_sent_min * cold_seconds && !std::exchange(is_sending_, true))
    debt_seconds_ = 0;
  const double share_kept =
      is_sending_ ? 0 : std::max(0.0, 1 - heating_bytes_per_second_ / link_bytes_per_second);
  const double risked = share_saved(pace.slowdown) * cold_seconds *
                        std::max(share_of_possible_saving, share_of_likely_saving * share_kept);
  is_spent_ |= debt_seconds_ > std::max(risked, to_seconds(timeouts::negligible_loss));
}

void PrecopyBudget::update_heating(const Look& now) {
  const Duration length = now.pace.length - heating_since_.pace.length;
  if (length <= timeouts::dirty_sample_interval) return;
  heating_bytes_per_second_ =
      std::max(0.0, now.hot_bytes - heating_since_.hot_bytes) / to_seconds(length);
  heating_since_ = now;
}

}  // namespace ferry::protocol::drain
