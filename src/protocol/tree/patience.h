// How much longer than usual a member waits for its neighbours. One that it has dropped for silence
// and then hears from was only slow. If that keeps happening, the agents are starved, and each
// search for a new parent would starve them further. So the member slows down instead.
#pragma once

#include <map>

#include "protocol/ids.h"
#include "protocol/tree/timing.h"

namespace ferry::protocol::tree {

class Patience {
 public:
  explicit Patience(const Timing& timing) : timing_(timing) {}

  // Whether to drop a neighbour that was last heard at that time.
  bool runs_out(NodeId node, Instant heard, Instant now);
  void on_message(NodeId from, Instant now);
  void tick(Instant now);

  int factor() const;
  Duration silence() const { return factor() * timing_.silence; }
  Duration retry_interval() const { return factor() * timing_.heartbeat; }

 private:
  const Timing& timing_;
  std::map<NodeId, Instant> dropped_at_;  // each for a brief timeout at most
  int mistakes_ = 0;                      // does not rise once factor() is at its limit
  Instant changed_at_;                    // when a mistake was last counted or forgotten
  Instant needed_at_;                     // when a neighbour was last silent for longer than usual
};

}  // namespace ferry::protocol::tree
