// Empties the nodes that Slurm wants back, and lets them take ranks again when it no longer does.
//
// It polls sinfo, which any user may; triggers need Slurm's own account. It acts through
// `ferry drain` and `ferry undrain`, as an operator would.
#pragma once

#include "cli/watch/allocations.h"

namespace ferry::cli {

class SlurmWatch {
 public:
  SlurmWatch(net::Loop& loop, const protocol::JobSpec& spec, const net::Credentials& credentials,
             Returns& returns);

  // Tells the root which of the silent nodes Slurm has set down, so that the job does not wait for
  // them.
  void report_down_nodes(std::span<const protocol::NodeView> views);

  void cancel_requests(bool signalled) const { allocations_.cancel_requests(signalled); }

 private:
  using Nodes = std::vector<NodeId>;

  // What this watch has done with one node's agent.
  struct NodeActions {
    bool tried = false;
    Instant next_drain;
    Instant next_undrain = never;
    bool found_absent = false;  // when Slurm wanted the node back
  };

  struct Node {
    Incarnation incarnation = 0;  // of the agent that `actions` are about
    NodeActions actions;
    bool in_service = true;              // in Slurm's last answer
    bool is_down = false;                // likewise
    Instant last_of_use = Clock::now();  // when it was last in service, or in the job
  };

  void poll();
  void react(const std::map<std::string, std::string>& states);
  void note_state(NodeId id, std::string_view state);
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
  net::Timer next_poll_;
};

}  // namespace ferry::cli
