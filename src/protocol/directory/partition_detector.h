// Detects a lasting partition between this node and another node, while both stay in the tree by
// other paths. A node counts as cut off only if no TCP connection to it can be made, because its
// kernel accepts connections even if its processes are busy, frozen or paused. Time in which the
// state of the path is uncertain is not counted.
#pragma once

#include <map>

#include "base/time.h"
#include "protocol/directory/actions.h"
#include "protocol/job_spec.h"

namespace ferry::protocol::directory {

class PartitionDetector {
 public:
  PartitionDetector(const JobSpec& spec, NodeId self, Actions& actions)
      : spec_(spec), self_(self), actions_(actions) {}

  // The root has just confirmed that the callee's node is up, but the caller cannot connect to it.
  void on_unreached(Rank caller, const RankLocation& callee, Instant now);

  bool is_cut(NodeId node) const;  // for longer than a connect may take

  void on_contact(NodeId node);  // a connection was made, in either direction
  void reset_times();  // this agent was paused or starved, so the time measured so far is void

 private:
  struct Cut {
    Instant last_seen;    // the last on_unreached() for the node
    Duration length{};    // counts at most timeouts::partition_gap_max for each such event
    bool warned = false;  // a Note was issued; contact then issues another
  };

  const JobSpec& spec_;
  NodeId self_;
  Actions& actions_;
  std::map<NodeId, Cut> cuts_;  // nodes that were unreached since the last contact; never this node
};

}  // namespace ferry::protocol::directory
