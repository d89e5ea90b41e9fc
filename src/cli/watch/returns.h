// The nodes that have no agent in the job, and the attempts to bring them back.
//
// A node that was drained gets a new agent only after a reboot. Without one, its owner has ended
// the agent in order to have the machine.
#pragma once

#include <map>

#include "cli/watch/view_poll.h"

namespace ferry::cli {

class Returns {
 public:
  Returns(net::Loop& loop, const protocol::JobSpec& spec, const net::Credentials& credentials)
      : loop_(loop), spec_(spec), credentials_(credentials), nodes_(spec.node_count()) {}

  // Without a view no node counts as absent, so a job that has ended asks for none.
  void update(std::span<const protocol::NodeView> views);
  bool is_absent(NodeId node) const { return nodes_[node].absent; }
  bool is_in_touch(NodeId node) const { return nodes_[node].in_touch; }
  Incarnation incarnation(NodeId node) const { return nodes_[node].incarnation; }

  // The absent nodes that are to be tried now. None unless the job has --rejoin auto.
  std::vector<NodeId> due() const;

  // Starts an agent, unless one answers at the node's address.
  void restart(NodeId node);

  // Counts an attempt that was made in another way. The delay grows with each.
  void postpone(NodeId node);

  // The node's owner has said that it is in service again: it is due at once, and needs no reboot.
  void release(NodeId node);

 private:
  struct Node {
    Incarnation incarnation = 0;  // this and the next are as last known
    std::uint64_t boot = 0;
    bool needs_reboot = false;  // it was not known to be open when it left
    bool released = false;      // since this incarnation came
    bool absent = false;
    bool in_touch = false;
    Duration delay{};  // 0 until an attempt has been made in this absence
    Instant next_attempt;
    std::string last_failure;  // so that it is logged once
    net::Pending attempt;
  };

  void start(NodeId node);
  void announce(NodeId node);
  void end_attempt(NodeId node, const Result<pid_t>& outcome);

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  net::Credentials credentials_;
  std::vector<Node> nodes_;
};

}  // namespace ferry::cli
