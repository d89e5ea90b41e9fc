// Which of a node's arrivals commit. Companions have a vote each, but one destination, and it
// commits them all in one step or aborts them all.
//
// The driver asks after every event, and gives each move its verdict before any other event.
#pragma once

#include <map>

#include "protocol/move/destination.h"

namespace ferry::protocol::move {

using Arrivals = std::map<MoveId, const Destination*>;

struct Verdict {
  MoveId move;
  std::optional<DestinationAborted> abort;  // the move commits if there is none

  void apply_to(Destination& destination, Instant now) const {
    abort ? destination.abort_move(*abort, now) : destination.commit(now);
  }
};

std::vector<Verdict> decide(const Arrivals& arrivals);

// Why a move aborts if that of its companion has failed for `reason`, which may be empty.
std::string describe_staying(Rank companion, const std::string& reason);

}  // namespace ferry::protocol::move
