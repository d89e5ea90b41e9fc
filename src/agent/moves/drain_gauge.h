// Measures how far the moves from this node have got, for `ferry status` and `ferry metrics`.
#pragma once

#include "agent/moves/move_context.h"

namespace ferry::agent {

class DrainGauge {
 public:
  // Each change of a report has to go to the root, so the reading changes only now and then.
  protocol::DrainProgress read(const MoveContext& move_context, Instant now);

 private:
  std::map<Rank, protocol::move::RankProgress> moves_;  // also those that have ended
  protocol::DrainProgress reading_;
  Instant read_at_;
};

}  // namespace ferry::agent
