// Finds a parent, and merges trees. A tree that accounts for every rank does not search. Any other
// tree must then be missing ranks, and it does the searching.
#pragma once

#include <set>

#include "protocol/tree/launcher_role.h"
#include "protocol/tree/root_role.h"

namespace ferry::protocol::tree {

class ParentSearch {
 public:
  ParentSearch(MemberState& state, RootRole& root, const LauncherRole& launcher)
      : state_(state), root_(root), launcher_(launcher) {}

  enum class Start : std::uint8_t { at_once, after_silence };
  void restart(Start start);
  void run_round();
  void on_tick(bool is_late) { is_behind_ = is_late; }
  void on_heartbeat() { swept_.clear(); }
  void answer(NodeId from, const Probe& probe);
  bool consider(NodeId from, const Offer& offer);  // true if `from` should be the parent
  Instant since() const { return search_.since; }

 private:
  struct Search {               // starts anew whenever the parent is lost
    Instant since;              // when the parent was lost
    Instant last_round;         // rounds are at least timing.hurry / 2 apart
    std::uint32_t rounds = 0;   // those that have searched; only grows
    NodeId cursor = 0;          // the position of the sweep; below the number of nodes
    std::vector<NodeId> leads;  // the former path to the root, and its next_parent
    Start start = Start::at_once;
  };

  bool is_starved() const { return is_behind_ || state_.patience.factor() > 1; }
  bool wants_to_search() const;
  bool probe(NodeId node);  // returns false if the node needs no probe
  void probe_at_random();
  void sweep();
  bool consider_as_launcher(const Offer& offer);

  MemberState& state_;
  RootRole& root_;
  const LauncherRole& launcher_;
  Search search_;
  std::set<NodeId> swept_;  // probed since the last heartbeat; at most swept_per_heartbeat_max
  bool is_behind_ = false;  // the last tick came late
};

}  // namespace ferry::protocol::tree
