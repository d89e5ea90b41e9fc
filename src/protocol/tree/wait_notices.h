// When to say that the job waits for silent nodes, and that the wait is over.
#pragma once

#include <utility>

#include "protocol/tree/member_state.h"

namespace ferry::protocol::tree {

class WaitNotices {
 public:
  explicit WaitNotices(MemberState& state) : state_(state) {}

  // The launcher speaks to the user, and a root to its log.
  void update() {
    // A job that ends well has heard from every rank, though the view that says so may never come.
    const auto& ending = state_.facts.ending;
    if (ending && (ending->job_exit.exit_status != 0 || !ending->job_exit.reason.empty())) return;
    if (ending || state_.sees_every_rank()) {
      if (std::exchange(last_notice_, std::nullopt))
        state_.actions.emplace_back(WaitOver{state_.now - missing_since_});
      missing_since_ = state_.now;
    } else if ((state_.is_launcher() || !state_.parent) && state_.now >= next_notice()) {
      last_notice_ = state_.now;
      state_.actions.emplace_back(Waiting{state_.now - missing_since_});
    }
  }

 private:
  Instant next_notice() const {
    if (last_notice_) return *last_notice_ + timeouts::wait_notice_interval;
    return missing_since_ +
           (state_.facts.launched ? timeouts::first_wait_notice : timeouts::first_contact_min);
  }

  MemberState& state_;
  Instant missing_since_;               // when the member last saw every rank
  std::optional<Instant> last_notice_;  // since then
};

}  // namespace ferry::protocol::tree
