// The state that only the launcher's member has. It stays empty in an agent.
#pragma once

#include "base/check.h"
#include "protocol/tree/member_state.h"

namespace ferry::protocol::tree {

class LauncherRole {
 public:
  explicit LauncherRole(MemberState& state) : state_(state) {}

  void queue_signal(int number) {
    FERRY_CHECK(state_.is_launcher());
    if (unsent_signals_.size() < SignalLog::kept_max) unsent_signals_.push_back(number);
  }

  // Call this only after a parent has replied, because the job may not have begun before.
  void number_signals() {
    for (const int number : std::exchange(unsent_signals_, {})) {
      state_.facts.signals.append(state_.self.incarnation, number);
      state_.news_for_parent = true;
    }
  }

  void note_confirmed(const SignalLog& log) {
    signals_confirmed_ = log.count_of(state_.self.incarnation);
  }
  bool owes_signals() const {
    return !unsent_signals_.empty() ||
           signals_confirmed_ < state_.facts.signals.count_of(state_.self.incarnation);
  }

  void note_death(NodeId node) {
    FERRY_CHECK(state_.is_launcher());
    if (std::ranges::count(dead_, node, &Identity::node) == 0) dead_.push_back({node, 0});
  }

  void identify_dead() {
    for (auto& [node, incarnation] : dead_) {
      const NodeTable::Row* row =
          incarnation == 0 ? state_.table.latest_incarnation(node) : nullptr;
      if (row != nullptr) incarnation = row->record.report.incarnation;
    }
  }

  const std::vector<Identity>& dead() const { return dead_; }
  void note_complete() { last_complete_ = state_.now; }
  Duration since_complete() const { return state_.now - last_complete_; }

 private:
  MemberState& state_;
  std::vector<int> unsent_signals_;      // at most SignalLog::kept_max
  std::uint64_t signals_confirmed_ = 0;  // the count in the last reply
  std::vector<Identity> dead_;           // each node once; incarnation 0 until the table knows it
  Instant last_complete_;                // when its root last accounted for every rank
};

}  // namespace ferry::protocol::tree
