// In which order, and how many at once, a command calls the nodes of a job until one answers.
//
// The calls under way double with each step, and more slowly once agents have taken some, since
// more calls would only load a job that is slow. Once they are at their limit, those that have not
// even connected make room, and are repeated with full patience after all others. So nodes that are
// off cost one step for each hundred, and a node that is only far away is still found.
#pragma once

#include <deque>
#include <vector>

#include "protocol/ids.h"

namespace ferry::cli {

class CallOrder {
 public:
  static constexpr std::size_t calls_max = 128;

  struct Step {
    std::vector<NodeId> dropped;
    std::vector<NodeId> called;
  };

  // The first few keep their order. Nodes go off in blocks, so the others are taken in strides.
  explicit CallOrder(const std::vector<NodeId>& candidates);

  Step take_step();  // at intervals
  Step fill_up();    // after calls have ended; only replaces them
  void on_connected(NodeId node);
  void on_ended(NodeId node);
  bool is_over() const { return calls_.empty() && waiting_.empty() && dropped_.empty(); }

 private:
  struct Call {
    NodeId node = 0;
    bool is_kept = false;
    bool has_connected = false;
  };

  void call_more(Step& step);

  std::deque<NodeId> waiting_;  // have never been called
  std::deque<NodeId> dropped_;
  std::vector<Call> calls_;  // at most calls_max
  std::size_t called_ = 0;
  std::size_t wanted_ = 0;  // calls at once; at most calls_max
  std::size_t steps_ = 0;
};

}  // namespace ferry::cli
