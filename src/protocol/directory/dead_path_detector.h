// Detects a path to another node that takes connections and carries nothing, and stops the job
// after the node timeout.
//
// A call that is not answered, or a link that carries no frame, proves nothing: the peer may be
// stopped, frozen or slow. So it only starts trials between the two agents. Time counts while a
// rank waits, every trial fails, and the root is in touch with the other node.
#pragma once

#include <map>

#include "base/time.h"
#include "protocol/directory/actions.h"
#include "protocol/job_spec.h"

namespace ferry::protocol::directory {

class DeadPathDetector {
 public:
  DeadPathDetector(const JobSpec& spec, NodeId self, Actions& actions)
      : spec_(spec), self_(self), actions_(actions) {}

  // The root has just confirmed that the callee's node is up, but the caller has no link that
  // works.
  void on_waiting(Rank caller, const RankLocation& callee, Instant now);

  // Returns whether calls to that node keep being closed without an answer. One closure is usual,
  // when two dials cross. Calls from that node mean nothing here: they may take another path.
  bool on_call_closed(NodeId node, Instant now);
  void on_welcome(NodeId node) { closures_.erase(node); }

  void on_path_tried(NodeId node, bool is_reached, Instant now);

 private:
  struct Doubt {
    Instant last_seen;      // the last on_waiting() for the node
    Instant next_trial_at;  // the earliest
    Rank caller = 0;        // of the last on_waiting()
    Rank callee = 0;
    std::uint32_t failed_trials = 0;  // in a row
    Duration length{};                // of the wait since the first of those
    bool is_trying = false;           // a TryPath awaits its result
    bool warned = false;              // a Note was issued; a trial that passes then issues another
  };

  struct Closures {
    Instant first;
    Instant last;
  };

  void try_if_due(NodeId node, Doubt& doubt, Instant now);
  void warn_or_stop(NodeId node, Doubt& doubt);

  const JobSpec& spec_;
  NodeId self_;
  Actions& actions_;
  std::map<NodeId, Doubt> doubts_;       // never this node
  std::map<NodeId, Closures> closures_;  // since the last welcome from that node
};

}  // namespace ferry::protocol::directory
