// A move may part a group that has no shared window yet. When its ranks then ask for one, they
// wait, and this moves them to one node again.
//
// The node of the group's lowest rank keeps its part, and the other nodes send theirs to it. If
// that does not work, as when that node is cordoned, the two directions take turns.
#pragma once

#include "agent/group_memory/requests.h"
#include "agent/moves/moves.h"

namespace ferry::agent {

class Reunions {
 public:
  Reunions(Context& context, Ranks& ranks, Tree& tree, Moves& moves, GroupMemoryRequests& requests)
      : context_(context),
        ranks_(ranks),
        tree_(tree),
        moves_(moves),
        requests_(requests),
        next_check_(context.loop) {}

  void watch_requests();  // until none is open

 private:
  using Separation = GroupMemoryRequests::Separation;

  void check();
  void reunite(const Separation& separation);
  std::vector<Rank> group_here(Rank rank) const;
  void send_group(const Separation& separation, NodeId destination);
  std::string describe(const Separation& separation) const;

  Context& context_;
  Ranks& ranks_;
  Tree& tree_;
  Moves& moves_;
  GroupMemoryRequests& requests_;
  bool is_watching_ = false;
  std::string last_failure_;  // of a move since the watch began
  net::Timer next_check_;
};

}  // namespace ferry::agent
