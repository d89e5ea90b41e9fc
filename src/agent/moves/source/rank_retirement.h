// Ends the frozen copy of a rank that has committed at its destination: hands its locks over,
// forwards its late signals, kills it, and removes the store that it was the last to use.
#pragma once

#include "agent/moves/late_signals.h"
#include "agent/moves/source/rank_hold.h"
#include "agent/moves/source/rank_work.h"

namespace ferry::agent {

class RankRetirement {
 public:
  RankRetirement(RankWork& work, const RankHold& hold, const StorePtr& left_store);

  void on_receipt(const move::SignalReceipt& receipt);

  bool finished() const { return is_copy_gone_ && (!late_signals_ || late_signals_->finished()); }
  void add_to(move::Outcome& outcome) const;

 private:
  void hand_over_locks();
  void announce_unlock();
  void kill_copy();
  void remove(const StorePtr& store);
  void finish();

  RankWork& work_;
  const RankHold& hold_;
  MoveContext& node_;
  std::optional<LateSignalSender> late_signals_;
  bool has_lost_signals_ = false;
  bool is_copy_gone_ = false;
  std::uint32_t messages_ = 0;
  net::Timer unlock_timer_;
  net::Timer removal_timer_;
};

}  // namespace ferry::agent
