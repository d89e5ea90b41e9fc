// Empties the nodes that the scheduler wants back, and lets them take ranks again when it no longer
// does.
//
// It polls, which any user may; triggers need the scheduler's own account. It acts through
// `ferry drain` and `ferry undrain`, with a hold of its own.
#pragma once

#include "cli/watch/allocations.h"
#include "cli/watch/reboot_turns.h"
#include "scheduler/cluster.h"
#include "scheduler/members.h"

namespace ferry::cli {

class SchedulerWatch {
 public:
  SchedulerWatch(net::Loop& loop, const protocol::JobSpec& spec,
                 const net::Credentials& credentials, Returns& returns);

  // Tells the root which of the silent nodes the scheduler has set down, so that the job does
  // not wait for them.
  void on_view(std::span<const protocol::NodeView> views);

  // A borrowed machine has relieved this node of the first allocation.
  void give_back(NodeId id);

  void stop_reacting() { has_job_ended_ = true; }
  void cancel_requests(bool signalled) const { allocations_.cancel_requests(signalled); }

 private:
  using Nodes = std::vector<NodeId>;

  // What this watch has done with one node's agent.
  struct NodeActions {
    bool tried = false;
    Instant next_drain;
    Instant next_undrain = never;
    bool found_absent = false;  // when the scheduler wanted the node back
    bool is_empty = false;      // it was drained, or found absent
    bool is_relieved = false;   // so it is handed back even if it is in service
  };

  struct Node {
    Incarnation incarnation = 0;  // of the agent that `actions` are about
    NodeActions actions;
    scheduler::NodeState state{.in_service = true};  // in the last answer
    Instant last_of_use = Clock::now();              // when it was last in service, or in the job
    Instant ends_at = never;                         // if its own allocation is running out
    bool is_refused = false;       // its last drain before the end of its allocation
    bool has_only_exited = false;  // ranks, whose files can be carried without them
  };

  bool has_members() const;
  void poll_later();
  void poll();
  void poll_members(scheduler::ByNode<scheduler::NodeState> states);
  void react(const scheduler::ByNode<scheduler::NodeState>& states);
  scheduler::ByNode<scheduler::NodeState> with_ends_of_members(
      scheduler::ByNode<scheduler::NodeState> states, const Result<scheduler::Roster>& roster);
  void note_state(NodeId id, const scheduler::NodeState& state);
  void note_ranks(NodeId id, const protocol::NodeSummary& report);
  bool leaves_for_reboot(NodeId id) const;
  bool is_wanted_back(NodeId id) const;
  Standing standing_of(NodeId id, const protocol::NodeStatus& status) const;
  Nodes find_reboot_turns() const;
  void hand_back(NodeId id);
  void note_refusal(NodeId id, bool is_refused);
  void give_up_absent(NodeId id);
  void request_absent_nodes();
  void drain(const Nodes& nodes);
  void undrain(const Nodes& nodes);
  std::vector<std::string> names_of(const Nodes& nodes) const;
  Programs::Arguments ferry_arguments(const char* command, const Nodes& nodes) const;

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  net::Credentials credentials_;
  Returns& returns_;
  Allocations allocations_;
  std::vector<Node> nodes_;
  Programs programs_;
  net::Pending report_;
  std::uint64_t failed_polls_ = 0;  // in a row
  Instant next_states_;
  bool has_job_ended_ = false;
  net::Timer next_poll_;
};

}  // namespace ferry::cli
