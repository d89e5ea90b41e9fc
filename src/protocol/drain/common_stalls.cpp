#include "protocol/drain/common_stalls.h"

#include <algorithm>

#include "base/timeouts/moves.h"

namespace ferry::protocol::drain {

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
// the job again.
Duration CommonStalls::longest_wait(Instant latest, Instant now) const {
  constexpr int slowest_over_fastest = 5;
  const Duration worked = now - began_;
  const Duration usual = std::clamp(worked, timeouts::common_stall_min, timeouts::common_stall_max);
  if (!has_heard_of_storm_) return usual;
  const Duration wanted = std::max((slowest_over_fastest - 1) * worked, timeouts::straggler_wait);
  return std::max(usual, std::min(wanted, (latest - now) / 2));
}

bool CommonStalls::may_begin(std::uint32_t stall, Instant latest, Instant now) {
  if (stall <= granted_) return true;
  const bool has_waited = stall <= ready_;
  if (!has_waited) {
    ready_ = stall;
    question_ = {stall};
  }
  if (!has_waited || until_ == never) until_ = now + longest_wait(latest, now);
  if (now < std::min(until_, latest)) return false;
  timed_out_ = has_waited;
  question_.reset();
  go_on_alone();
  return true;
}

void CommonStalls::on_answer(std::uint32_t stall, StallReadiness readiness) {
  const bool is_news =
      readiness == StallReadiness::storm && !std::exchange(has_heard_of_storm_, true);
  if (is_news && granted_ < ready_) until_ = never;  // may_begin() chooses a longer wait
  if (stall == 0 && company_ == Company::asked)
    company_ = readiness == StallReadiness::storm ? Company::storm : Company::few;
  if (stall != ready_ || stall <= granted_) return;
  if (readiness == StallReadiness::some_are_not_ready) question_ = {stall};
  if (readiness == StallReadiness::all_are_ready) granted_ = stall;
  if (readiness == StallReadiness::no_other_drain) go_on_alone();
}

}  // namespace ferry::protocol::drain
