// Slurm signals the processes of one allocation. A node that has returned in another gets those
// signals from the lowest node of the first.
#pragma once

#include <deque>

#include "agent/hosting/ranks.h"
#include "agent/tree/tree.h"

namespace ferry::agent {

class StepSignalRelay {
 public:
  StepSignalRelay(Context& context, Ranks& ranks, Tree& tree);

  void on_signal(int number);  // that this agent has got

 private:
  struct Message {
    std::uint64_t id = 0;  // random
    std::int32_t number = 0;
    bool is_receipt = false;
  };
  struct Unanswered {
    Message message;
    Instant limit;
  };

  void relay(int number, std::span<const protocol::NodeView> nodes);
  void repeat();
  void receive(NodeId from, Message message);

  Context& context_;
  Ranks& ranks_;
  Tree& tree_;
  std::map<std::pair<NodeId, std::uint64_t>, Unanswered> unanswered_;
  std::deque<std::uint64_t> delivered_;  // the ids of the latest SignalLog::kept_max
  net::Timer repeat_;
};

}  // namespace ferry::agent
