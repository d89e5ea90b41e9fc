// Slurm signals the processes of one allocation. A node that has returned in another gets those
// signals from every node of the first, since any of them may be paused, cut off or without power.
#pragma once

#include <deque>
#include <map>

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
    Duration sender_age{};  // it has had no signal that is older
    bool is_receipt = false;
  };
  struct Unanswered {
    Message message;
    Instant limit;
  };
  struct Delivery {
    int number = 0;
    Instant at;
    std::map<NodeId, std::uint64_t> ids;  // of the message in which each node has told of it
  };

  void relay(int number, std::span<const protocol::NodeView> nodes);
  void repeat();
  void receive(NodeId from, Message message);
  bool match_delivery(NodeId from, const Message& message);

  Context& context_;
  Ranks& ranks_;
  Tree& tree_;
  std::map<std::pair<NodeId, std::uint64_t>, Unanswered> unanswered_;
  const Instant started_at_ = Clock::now();
  std::deque<Delivery> delivered_;  // the latest first; at most SignalLog::kept_max
  net::Timer repeat_;
};

}  // namespace ferry::agent
