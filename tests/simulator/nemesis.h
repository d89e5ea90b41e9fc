// Orders the moves and drains of a run, and strikes with faults: at random, and at the parties of a
// move just as they speak. It stops when the network is healed.
#pragma once

#include "protocol/move/orders.h"
#include "simulator/cluster.h"

namespace ferry::simulator {

class Nemesis {
 public:
  explicit Nemesis(Cluster& cluster);

 private:
  void order_moves();
  void storm();
  void drain(NodeId node);
  protocol::move::MoveOptions draw_options();
  void switch_off(NodeId node);
  NodeId choose_destination();

  void disturb_waves(NodeId node);
  void aim_at(const Cluster::OpenMove& move);
  void strike(NodeId victim, NodeId other);
  void cut(NodeId from, NodeId to, Duration duration);
  void crash(NodeId node);
  void pause_rank(Rank rank, Duration duration);
  void maybe_restart(NodeId node);

  void soon(Duration most, Task task);
  Duration time_left() const;
  NodeId any_node() { return dice_.below(cluster_.scenario.spec.node_count()); }
  Rank any_rank() { return dice_.below(cluster_.scenario.spec.rank_count()); }
  Power any_end() { return dice_.one_of({Power::killed, Power::off, Power::reused}); }

  Cluster& cluster_;
  Stage& stage_;
  Dice& dice_;
};

}  // namespace ferry::simulator
