// The Slurm allocations of a job: the first, in which it was launched, and a second allocation for
// each node that has come back. The first can only shrink. A second one runs `ferry rejoin` on one
// node, and ends with that agent.
#pragma once

#include <set>

#include "cli/rejoin/second_allocation.h"
#include "cli/watch/give_up.h"
#include "cli/watch/programs.h"
#include "cli/watch/returns.h"

namespace ferry::cli {

class Allocations {
 public:
  Allocations(net::Loop& loop, const protocol::JobSpec& spec, const net::Credentials& credentials,
              Returns& returns);

  // The node is drained. advance() tries to give it up, until keep(). The first allocation ends
  // with its last node, which therefore stays unless `even_if_last`.
  void hand_back(NodeId node, bool even_if_last) {
    to_hand_back_[node].even_if_last = even_if_last;
  }
  void keep(NodeId node) { to_hand_back_.erase(node); }

  void on_view(std::span<const protocol::NodeView> views) { give_up_.on_view(views); }

  // Whether the node was given up since the last call for it.
  bool take_handed_back(NodeId node) { return handed_back_.erase(node) > 0; }

  // Hands nodes back, and brings back those in `wanted`. For those in `to_replace`, any machine
  // will do. Does nothing while an earlier call is under way, because each change of the first
  // allocation lists all its nodes.
  void advance(std::vector<NodeId> wanted, std::vector<NodeId> to_replace = {});

  // When the job ends, or a signal ends the watch. If the first allocation was cancelled, the
  // second allocations that run are cancelled too, or they would keep the job's last output for a
  // day.
  void cancel_requests(bool signalled) const;

 private:
  using Names = std::vector<std::string>;
  using Guard = std::shared_ptr<void>;  // advance() is under way for as long as a copy exists

  using Queue = scheduler::Queue;

  // One change of the first allocation.
  struct Shrinking {
    std::set<std::string> kept;
    std::vector<NodeId> given;
    Guard guard;
  };

  struct HandBack {
    Instant next_attempt;
    bool even_if_last = false;
    std::string failure;  // the last that has been said
  };

  void give_up_nodes(const Queue& queue, const Guard& guard);
  void dismiss(NodeId node, const std::shared_ptr<Shrinking>& shrinking);
  void shrink(Shrinking shrinking, const GiveUp::Verdict& verdict);
  void note_failure(NodeId node, std::string_view why);
  void note_handed_back(const std::vector<NodeId>& nodes);
  void request(NodeId node, bool takes_any, const Guard& guard);

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  net::Credentials credentials_;
  Returns& returns_;
  Instant ends_at_ = never;       // the first allocation's limit, as last read
  bool has_ended_first_ = false;  // by handing back its last node
  std::map<NodeId, HandBack> to_hand_back_;
  std::set<NodeId> handed_back_;
  std::set<std::string> requested_;  // the names of all requests so far
  std::string last_failure_;         // of sbatch, so that it is said once
  std::map<NodeId, net::Pending> dismissals_;
  GiveUp give_up_{loop_, spec_};
  std::weak_ptr<void> advancing_;
  Programs programs_;
};

}  // namespace ferry::cli
