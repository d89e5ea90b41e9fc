#include "protocol/drain/common_stalls.h"

#include <algorithm>

#include "base/timeouts/moves.h"

namespace ferry::protocol::drain {
namespace {

constexpr std::uint32_t all_snapshots = all_stalls - 1;

}  // namespace

bool CommonStalls::knows_company(Instant latest, Instant now) {
  if (company_ >= Company::few) return true;
  if (now >= latest || granted_ == all_stalls || (company_ == Company::asked && now >= until_)) {
    company_ = Company::few;
  } else if (company_ == Company::unknown && now >= until_) {
    company_ = Company::asked;
    until_ = now + timeouts::common_stall_min;
    question_ = {0};
  }
  return company_ == Company::few;
}

// A few nodes take about equally long, so a node waits as long as it has worked. The slowest of
// many takes far longer. The ranks run during the wait, and a straggler that is left behind stalls
// the job again. A root that has not answered yet may be busy with a storm.
Instant CommonStalls::end_of_wait(Instant latest) const {
  constexpr int slowest_over_fastest = 5;
  const Duration worked = ready_at_ - began_;
  const Duration usual = std::clamp(worked, timeouts::common_stall_min, timeouts::common_stall_max);
  Duration wanted = heard_ == Company::unknown ? timeouts::common_stall_max : usual;
  if (heard_ == Company::storm)
    wanted = std::max((slowest_over_fastest - 1) * worked, timeouts::straggler_wait);
  const Duration half_of_spare = (std::max(latest, ready_at_) - ready_at_) / 2;
  return std::min(latest, ready_at_ + std::max(usual, std::min(wanted, half_of_spare)));
}

bool CommonStalls::may_begin(std::uint32_t stall, Instant latest, Instant now) {
  if (stall <= granted_) return true;
  const bool has_waited = stall <= ready_;
  if (!has_waited) {
    ready_ = stall;
    ready_at_ = now;
    question_ = {stall};
  }
  if (now < end_of_wait(latest)) return false;
  timed_out_ = has_waited;
  question_.reset();
  // One of a few drains waits in vain only once, so that a straggler costs it one bounded wait.
  ready_ = granted_ = heard_ == Company::few ? all_stalls : std::max(stall, all_snapshots);
  return true;
}

void CommonStalls::on_answer(std::uint32_t stall, StallReadiness readiness) {
  const bool is_storm = readiness == StallReadiness::storm;
  heard_ = std::max(heard_, is_storm ? Company::storm : Company::few);
  if (stall == 0 && company_ == Company::asked) company_ = is_storm ? Company::storm : Company::few;
  if (stall != ready_ || stall <= granted_) return;
  if (is_storm || readiness == StallReadiness::some_are_not_ready) question_ = {stall};
  if (readiness == StallReadiness::all_are_ready) granted_ = stall;
  if (readiness == StallReadiness::no_other_drain) go_on_alone();
}

void CommonStalls::stand_aside(Instant now) {
  is_aside_ = true;
  began_ = now;
  ready_ = granted_;
}

}  // namespace ferry::protocol::drain
