// The Slurm allocations of a job: the first, in which it was launched, and a second allocation for
// each node that has come back. The first can only shrink. A second one runs `ferry rejoin` on one
// node, and ends with that agent.
#pragma once

#include <set>

#include "cli/watch/other_steps.h"
#include "cli/watch/programs.h"
#include "cli/watch/returns.h"

namespace ferry::cli {

class Allocations {
 public:
  // Takes the options for second allocations from the first, in which this process must run.
  Allocations(net::Loop& loop, const protocol::JobSpec& spec, const net::Credentials& credentials,
              Returns& returns);

  // The node is drained. advance() tries to give it up, until keep().
  void hand_back(NodeId node) { to_hand_back_.try_emplace(node); }
  void keep(NodeId node) { to_hand_back_.erase(node); }

  // Whether the node was given up since the last call for it.
  bool take_handed_back(NodeId node) { return handed_back_.erase(node) > 0; }

  // Hands nodes back, and brings back those in `wanted`. Does nothing while an earlier call is
  // under way, because each change of the first allocation lists all its nodes.
  void advance(std::vector<NodeId> wanted);

  // When the job ends, or a signal ends the watch. If the first allocation was cancelled, the
  // second allocations that run are cancelled too, or they would keep the job's last output for a
  // day.
  void cancel_requests(bool signalled) const;

 private:
  using Names = std::vector<std::string>;
  using Guard = std::shared_ptr<void>;  // advance() is under way for as long as a copy exists

  // What squeue lists of the job.
  struct Queue {
    std::set<std::string> first;     // the nodes of the first allocation
    std::set<std::string> names;     // of the user's other jobs, pending or running
    std::optional<Instant> ends_at;  // the time limit of the first allocation, while that lasts
  };

  // One change of the first allocation.
  struct Shrinking {
    std::set<std::string> kept;
    std::vector<NodeId> given;
    Guard guard;
  };

  struct HandBack {
    Instant next_attempt;
    bool has_failed = false;  // and that has been said
  };

  Queue parse_queue(std::string_view output) const;
  void give_up_nodes(const Queue& queue, const Guard& guard);
  void dismiss(NodeId node, const std::shared_ptr<Shrinking>& shrinking);
  void spare_other_steps(Shrinking shrinking);
  void shrink(const Shrinking& shrinking);
  void note_failure(NodeId node, std::string_view why);
  void note_handed_back(const std::vector<NodeId>& nodes);
  void request(NodeId node, const Guard& guard);
  Names sbatch_arguments(NodeId node) const;
  std::string name_of_request(NodeId node) const;

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  net::Credentials credentials_;
  Returns& returns_;
  Names options_;                              // for sbatch, and the same for every node
  std::map<std::string, std::uint32_t> cpus_;  // of each node in the first allocation
  Instant ends_at_ = never;                    // the first allocation's limit, as last read
  std::map<NodeId, HandBack> to_hand_back_;
  std::set<NodeId> handed_back_;
  std::set<NodeId> requested_;  // at any time
  std::string last_failure_;    // of sbatch, so that it is said once
  std::map<NodeId, net::Pending> dismissals_;
  std::optional<OtherSteps> other_steps_;
  std::weak_ptr<void> advancing_;
  Programs programs_;
};

}  // namespace ferry::cli
