// One life of a node's agent: the real tree, exchange and moves, wired as src/agent wires them.
#pragma once

#include "protocol/tree/member.h"
#include "simulator/link_broker.h"
#include "simulator/moves.h"

namespace ferry::simulator {

class Agent {
 public:
  Agent(Cluster& whole, NodeId node, std::vector<Incarnation> predecessors = {});
  ~Agent() { actor->end(); }

  // Runs the task on the agent's own time, and then whatever its state machines want done.
  void later(Duration delay, Task task);
  void act();

  void deliver(NodeId from, std::shared_ptr<const Packet> packet);
  void on_trouble(NodeId node);
  void pause_for(Duration duration);

  void start_rank(Rank rank);
  Process::HostResources host_resources_for(Rank rank);
  void on_rank_change(Rank rank);
  void resume(Rank rank);
  void kill_ranks();

  void locate(Rank rank, std::function<void(const protocol::tree::RankView&)> done);
  void ask_for_stall(std::uint32_t stall, std::function<void(protocol::StallReadiness)> done);
  void request_placement(const protocol::placement::Request& request,
                         std::function<void(const protocol::placement::Placement&)> done);
  void request_cluster_view(std::function<void(const std::vector<protocol::NodeView>&)> done);
  void stop_job(std::string reason);
  bool has_ended() const { return ended_; }

  struct Resident {
    protocol::RankReport report;
    int resumes_unanswered = 0;  // a Flushed before the answer belongs to an earlier move
  };

  Cluster& cluster;
  Stage& stage;
  const NodeId self;
  const Incarnation incarnation;
  const std::shared_ptr<Actor> actor;
  Instant heard_at = stage.now();  // from any other node
  std::map<Rank, Resident> residents;
  LinkBroker link_broker{*this};
  Moves moves{*this};
  protocol::tree::Member tree;

 private:
  protocol::tree::Record sample() const;
  void receive(NodeId from, const Packet& packet);
  void on_rank_message(Rank rank, const protocol::FromRank& message);
  bool act_for_tree();
  void inquire(NodeId node);
  void end(const protocol::JobExit& job_exit);
  void tick();

  std::map<std::uint64_t, std::function<void(const protocol::tree::Answer::Content&)>> questions_;
  std::vector<Incarnation> predecessors_;
  bool ended_ = false;
};

}  // namespace ferry::simulator
