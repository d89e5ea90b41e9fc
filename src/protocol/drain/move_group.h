// The moves that one order starts at one time towards one destination.
//
// A rank may look for its neighbour's files as soon as it runs again. So if any of these moves
// brings files, none goes to the vote until all are ready. The ranks of a group that goes to other
// disks are inseparable: all stop before any is read, and if one move fails, they all do.
//
// Moves that have waited for each other enter the vote as companions: they commit together or not
// at all.
//
// A rank with a twin stops only at its next MPI call. The ranks without a twin run on until then,
// because the work that they would leave undone could not start until the twins have finished.
//
// Each move reports its progress, and asks before each step whether it may go on.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/move/source.h"

namespace ferry::protocol::drain {

class MoveGroup {
 public:
  enum class Step : std::uint8_t {
    preparing,
    flushing,
    stopped,
    sent,    // the process and its files, and the move waits for no lock fence
    ready,   // says the destination
    failed,  // at any point
  };

  void add(Rank rank, move::MoveId id = {}) { members_[rank].id = id; }
  void advance(Rank rank, Step step);  // never back
  void fail(Rank rank, const std::string& reason);
  void set_brings_no_files(Rank rank) { members_.at(rank).may_bring_files = false; }
  void set_has_twin(Rank rank, bool has_twin) { members_.at(rank).has_twin = has_twin; }
  void make_inseparable(Rank rank) { inseparable_.insert(rank); }

  bool is_alive(Rank rank) const;  // a member whose move has not failed
  bool is_inseparable(Rank rank) const { return inseparable_.contains(rank); }

  // Not empty if another move's failure must abort that of `rank`.
  std::string reason_to_abort(Rank rank) const;

  // Those that `rank` must not run without, as far as their moves go on.
  std::set<Rank> companions_of(Rank rank) const;

  // A move that has failed has reached every step.
  bool have_reached(const std::set<Rank>& ranks, Step step) const;
  bool may_stop(Rank rank) const;
  bool may_capture(Rank rank) const;

  // Makes `rank` and those of `awaited` that are alive companions for good, unless they already
  // have theirs. Returns the companions of `rank`, for its consent.
  std::vector<move::Companion> enter_vote(Rank rank, const std::set<Rank>& awaited);

  // Takes in the failure or the result of a member's move, after every event of it.
  void observe(const move::Source& source);

  // Not empty if a companion has resumed at the source, so that `rank` does so too.
  std::string reason_to_stay(Rank rank) const;

  // Not empty if one rank has left and another that it must not be parted from has stayed. The job
  // must stop then.
  std::string describe_parting() const;

 private:
  enum class Result : std::uint8_t { open, left, stayed };

  struct Member {
    Step step = Step::preparing;
    bool may_bring_files = true;  // only turns false
    bool has_twin = false;
    move::MoveId id;
    std::set<Rank> voters;         // itself and its companions, who all have this set; set once
    Result result = Result::open;  // set once
  };

  std::map<Rank, Member> members_;                      // complete before the first move begins
  std::vector<std::pair<Rank, std::string>> failures_;  // of all that have failed, oldest first
  std::set<Rank> inseparable_;                          // members; complete when they are
};

}  // namespace ferry::protocol::drain
