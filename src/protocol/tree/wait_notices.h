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
    update_for_ranks();
    if (state_.is_launcher() && state_.facts.ending) update_for_output(*state_.facts.ending);
  }

 private:
  void update_for_output(const Ending& ending) {
    if (ending.is_final || ending.missing_output.empty() ||
        state_.now - state_.ended_at < timeouts::first_wait_notice)
      return;
    if (!std::exchange(has_told_of_output_, true))
      state_.actions.emplace_back(AwaitingOutput{ending.missing_output});
  }

  void update_for_ranks() {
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

  Instant next_notice() const {
    if (last_notice_) return *last_notice_ + timeouts::wait_notice_interval;
    return missing_since_ +
           (state_.facts.launched ? timeouts::first_wait_notice : timeouts::first_contact_min);
  }

  MemberState& state_;
  Instant missing_since_;               // when the member last saw every rank
  std::optional<Instant> last_notice_;  // since then
  bool has_told_of_output_ = false;
};

}  // namespace ferry::protocol::tree
