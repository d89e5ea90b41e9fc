// Forwards signals that reached a rank's old process after its image was taken. These messages go
// on Topic::late_signals after the commit, so the state machines take no part.
#pragma once

#include "protocol/move/messages.h"

namespace ferry::protocol::move {

// The source repeats this until it has a receipt.
struct LateSignals {
  MoveId move;
  Rank rank = 0;
  Epoch epoch = 0;  // the rank's epoch at the receiver
  Bytes signals;
};

struct SignalReceipt {
  MoveId move;
  Rank rank = 0;
  Epoch epoch = 0;
  bool delivered = false;  // false if the rank has exited or moved on
};

using SignalMessage = std::variant<LateSignals, SignalReceipt>;

}  // namespace ferry::protocol::move
