// Forwards signals that were sent to a rank's old pid after its image was taken. The source repeats
// them until the destination answers, and the destination delivers them once. If the rank has left
// that node too, the source sends them to where it is now.
#pragma once

#include <deque>

#include "agent/moves/move_context.h"
#include "protocol/move/late_signals.h"

namespace ferry::agent {

class LateSignalSender {
 public:
  LateSignalSender(MoveContext& move_context, NodeId destination, move::LateSignals late);

  void on_receipt(const move::SignalReceipt& receipt);

  bool finished() const { return delivered_.has_value(); }
  bool failed() const { return delivered_ == false; }

 private:
  void send();
  void follow_rank();

  MoveContext& move_context_;
  NodeId host_;
  move::LateSignals late_;
  Lifetime lifetime_;
  std::optional<bool> delivered_;  // set by the receipt, or at the node timeout
  net::Timer repeat_;
};

class LateSignalReceiver {
 public:
  explicit LateSignalReceiver(MoveContext& move_context) : move_context_(move_context) {}

  // Do not call this while the rank is arriving. Returns true if the rank has got the signals, now
  // or from an earlier call.
  bool deliver(const move::LateSignals& late);

 private:
  MoveContext& move_context_;
  std::map<Rank, std::deque<move::MoveId>> delivered_;  // the latest moves that had late signals
};

}  // namespace ferry::agent
