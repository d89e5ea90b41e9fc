// Signals that were sent to a rank's old pid after its image was taken. The source repeats them
// until the destination answers, and the destination delivers them once.
#pragma once

#include "agent/moves/site.h"
#include "protocol/move/late_signals.h"

namespace ferry::agent {

class LateSignalSender {
 public:
  LateSignalSender(Site& site, NodeId destination, move::LateSignals late);

  void on_receipt(const move::SignalReceipt& receipt);

  bool finished() const { return delivered_.has_value(); }
  bool failed() const { return delivered_ == false; }

 private:
  Site& site_;
  std::optional<bool> delivered_;  // set by the receipt, or at the node timeout
  net::Timer repeat_;
};

class LateSignalReceiver {
 public:
  explicit LateSignalReceiver(Site& site) : site_(site) {}

  // Not before the rank has arrived. True if it has them, now or from an earlier call.
  bool deliver(const move::LateSignals& late);

 private:
  Site& site_;
  std::map<Rank, Epoch> delivered_;  // the latest arrival of each rank that had late signals
};

}  // namespace ferry::agent
