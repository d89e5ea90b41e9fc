// The last step of a drain: after the ranks have left, the node hands over its other duties. A node
// has one Handover, which outlives its drains.
#pragma once

#include <span>

#include "protocol/view.h"

namespace ferry::protocol::drain {

// What other nodes may still need from this one.
struct Duties {
  struct Arrival {  // a move to this node whose rank does not run here yet
    Rank rank = 0;
    std::string source;
    MovePhase phase = MovePhase::prepare;
  };

  std::optional<Rank> leaving;  // the lowest rank that has a move from this node
  std::vector<Arrival> arrivals;
  bool discards_an_arrival = false;  // an aborted move may still have its files on disk
  bool witnesses_a_vote = false;
  bool close_to_job_exit = false;  // see tree::Member::is_close_to_job_exit()
  std::vector<RankReport> exited;  // the ranks that are left here, which have all exited
  bool sending_exited_rank = false;
  bool syncing_files = false;  // those of the ranks that have exited
  bool syncing_mounts = false;
  // Why the job's files need the node. It holds only once the exited ranks have been handed over.
  std::string files_failure;
};

class Handover {
 public:
  struct SendExitedRank {  // sets Duties::sending_exited_rank until it has succeeded or failed
    Rank rank = 0;
    std::uint32_t attempt = 0;
  };
  struct Decision {
    std::string waiting_for;  // empty once the node may lose power, or with a failure
    std::optional<SendExitedRank> send;
    bool retire = false;  // mark the node drained, leave the directory and the tree; on_left_tree()
    std::string failure;  // the node must stay on, and waiting does not help
  };

  Decision advance(const Duties& duties);
  void on_left_tree();
  [[nodiscard]] bool undo();  // true if the node has retired, and must rejoin
  bool has_duties() const { return step_ == Step::serving; }

 private:
  enum class Step : std::uint8_t { serving, leaving_tree, done };

  // Leaves `serving` only with no duty left, and with Decision::retire. Only undo() takes it back.
  Step step_ = Step::serving;
  std::uint32_t sends_ = 0;  // only grows, so that each attempt turns to the next node
};

// Chooses the node that takes over an exited rank. That node must run ranks itself, because the job
// must survive the loss of a spare.
std::optional<NodeId> choose_exited_rank_host(std::span<const NodeView> nodes, NodeId self,
                                              std::uint32_t attempt, bool job_has_ended = false);

// Whether there is no such node, and only a person can change that: all that run ranks are closed,
// and none of them is moving its ranks away.
bool are_all_hosts_closed(std::span<const NodeView> nodes);

}  // namespace ferry::protocol::drain
