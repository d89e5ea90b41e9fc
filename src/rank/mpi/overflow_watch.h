// Finds out that a wait for room for a buffered send can never end: all receivers of this rank's
// copies wait for room too, and so do all of theirs.
//
// A rank that has long waited asks its receivers for their levels, round after round, and only such
// ranks answer. Its own level is at most one above the lowest. So a level beyond the job's size
// shows that no chain of waits leads to a rank that computes, receives or is frozen.
#pragma once

#include <map>
#include <set>

#include "base/time.h"
#include "rank/endpoint.h"

namespace ferry::rank::mpi {

class OverflowWatch {
 public:
  // When a wait begins, and whenever a copy ends.
  void restart();

  // Whenever the first says yes, ask the second.
  bool is_due(Instant now);
  bool waits_for_ever(const std::set<Rank>& receivers);

 private:
  void exchange_levels();
  void end_round(const std::set<Rank>& receivers);

  Instant due_at_ = never;
  std::uint32_t level_ = 0;
  std::map<Rank, std::uint32_t> answers_;  // in this round
  std::set<Rank> askers_;                  // in this wait
  std::set<Rank> asked_;                   // and yet to answer, so no rank has two questions
};

}  // namespace ferry::rank::mpi
