// The nodes and ranks of one run, and the check of how the job ends.
#pragma once

#include "protocol/drain/recall.h"
#include "protocol/transfer/messages.h"
#include "protocol/tree/actions.h"
#include "simulator/process.h"

namespace ferry::simulator {

// These two stand for the streams of a move. Each repeats all that the streams have carried so far.
struct MoveHeartbeat {
  struct SentRank {
    Process::Image image;
    std::vector<protocol::directory::RankLocation> peers;
    std::shared_ptr<const std::set<Rank>>
        gate;  // if it is closed: the group, once for each parting
  };

  protocol::move::MoveId move;
  protocol::move::VoterId destination;
  bool streams_open = false;
  std::map<Rank, SentRank> ranks;
};
struct Echo {
  protocol::move::MoveId move;
  bool streams_open = false;
};

using Packet =
    std::variant<protocol::directory::Message, protocol::move::Message, protocol::tree::Message,
                 MoveHeartbeat, Echo, protocol::transfer::Message, protocol::drain::RecallMessage>;

class Agent;

class Cluster {
 public:
  Cluster(Stage& shared, const Scenario& planned);
  ~Cluster();

  void post(const Agent& sender, NodeId to, Packet packet);
  Agent* agent(NodeId node) { return agents_[node].get(); }  // null while the node is down
  Process& process(Rank rank) { return *processes_[rank]; }

  void crash(NodeId node, Power how);
  void switch_off_drained(NodeId node, Power how);

  // Agents keep nothing on disk, so old state can only come from old messages.
  void restart(NodeId node, bool with_old_state);

  // Another machine takes the address of a node without ranks, whose agent stands still. The new
  // agent joins at the root's offer, and `delay` later the old one goes on. It can call other
  // nodes, which then answer it, but nobody can call it.
  void replace(NodeId node, Duration delay);
  void offer(const protocol::tree::Absent& absent);
  void on_superseded(const Agent& agent);
  void disconnect(NodeId node, protocol::tree::Identity old);
  Agent* old_agent(NodeId node);  // null if there is none

  // What has become of the ranks of an inseparable group.
  struct GroupFate {
    bool has_run = false;
    bool has_stayed = false;
  };

  // What an observer knows of a move that has neither run the rank nor given it back.
  struct OpenMove {
    NodeId source = 0;
    NodeId destination = 0;
    std::vector<NodeId> witnesses;
    bool granted = false;
    bool destination_lost = false;
    bool witness_lost = false;
    std::shared_ptr<GroupFate> group_fate = std::make_shared<GroupFate>();
    bool returns_to_group = false;  // as its offer of local files would say
  };
  std::map<std::pair<protocol::move::MoveId, Rank>, OpenMove> open_moves;
  bool is_stopped = false;  // by its user
  std::function<void(NodeId)> on_gate_closed = [](NodeId) {};
  Instant last_hang_ends;  // when the latest step that never ends is given up
  std::function<void(const OpenMove&)> on_move_step = [](const OpenMove&) {};
  void note_witness_lost(NodeId node);
  void close_move(protocol::move::MoveId id, Rank rank, bool has_run);

  void on_job_exit(NodeId node, const protocol::JobExit& job_exit);
  bool may_stop() const;
  bool any_rank_runs() const;
  void run_until(Duration time);
  void run_to_the_end();

  Stage& stage;
  const Scenario& scenario;
  Network network;

 private:
  struct Replacement {
    std::unique_ptr<Agent> old_agent;
    Duration delay{};
    bool offered = false;
    std::set<NodeId> called;  // the nodes whose last connection from this node is the old agent's
  };

  void deliver(protocol::tree::Identity from, NodeId to,
               const std::shared_ptr<const Packet>& packet);
  Agent* find_receiver(NodeId from, NodeId to, const Packet& packet);
  std::vector<protocol::tree::Identity> replaced_agents_in_offer() const;
  void note_lost(NodeId node);
  void end_old_agent(NodeId node);
  void take_down(NodeId node, Power how);
  bool is_over() const;

  std::vector<std::unique_ptr<Process>> processes_;
  std::vector<std::unique_ptr<Agent>> agents_;
  std::vector<std::vector<std::pair<NodeId, std::shared_ptr<const Packet>>>> old_packets_;
  std::map<NodeId, Replacement> replacements_;  // until the old agent has ended
  bool host_died_ = false;
  std::optional<protocol::JobExit> job_exit_;
};

}  // namespace ferry::simulator
