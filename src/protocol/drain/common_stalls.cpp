#include "protocol/drain/common_stalls.h"

#include <algorithm>

#include "base/timeouts/moves.h"

namespace ferry::protocol::drain {

// Nodes of one job take about equally long, so a node waits at most as long as it has worked.
bool CommonStalls::may_begin(std::uint32_t stall, Instant latest, Instant now) {
  if (stall <= granted_) return true;
  if (now < std::min(others_until_, latest)) return false;
  const bool has_waited = stall <= ready_;
  if (!has_waited) {
    ready_ = stall;
    until_ = now + std::clamp(now - began_, timeouts::common_stall_min, timeouts::common_stall_max);
    question_ = {stall};
  }
  if (now < std::min(until_, latest)) return false;
  timed_out_ = has_waited;
  question_.reset();
  go_on_alone();
  return true;
}

void CommonStalls::on_answer(std::uint32_t stall, StallReadiness readiness) {
  if (stall != ready_ || stall <= granted_) return;
  if (readiness == StallReadiness::some_are_not_ready) question_ = {stall};
  if (readiness == StallReadiness::all_are_ready) granted_ = stall;
  if (readiness == StallReadiness::no_other_drain) go_on_alone();
}

}  // namespace ferry::protocol::drain
