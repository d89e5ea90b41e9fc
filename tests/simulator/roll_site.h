// The machines under a roll. Their agents are real members of the tree, each with its own copy of
// the spec. Ranks change nodes in an instant, since the other campaigns try the moves.
#pragma once

#include "protocol/ledger/holds.h"
#include "protocol/tree/member.h"
#include "simulator/stage.h"

namespace ferry::simulator {

class RollSite {
 public:
  using Overview = protocol::tree::Overview;

  struct Agent {
    protocol::JobSpec spec;
    protocol::NodeReport report;
    std::optional<protocol::tree::Member> tree;  // none once the process is gone
    std::shared_ptr<Actor> actor;
    std::map<std::uint64_t, std::function<void(const Overview&)>> questions;
    std::vector<Task> on_retired;
    Instant cut_off_until;
    protocol::ledger::Holds holds{protocol::ledger::Holds::Agent()};
  };
  using AgentPointer = std::shared_ptr<Agent>;

  struct Machine {
    Generation generation = 0;
    std::uint64_t boot = 1;
    bool is_on = true;
    bool awaits_offer = false;  // an agent has been started, and has no job yet
    AgentPointer agent;
    AgentPointer agent_of_predecessor;  // which may run on, and call other nodes
  };

  RollSite(Stage& stage, NodeId node_count, NodeId spares);
  ~RollSite();

  NodeId node_count() const { return machines_.size(); }
  Machine& machine(NodeId node) { return machines_[node]; }
  Agent* agent(NodeId node);  // null unless it serves the job
  bool is_open(NodeId node);

  // As a command does. Any of these may get no answer.
  void ask_for_overview(std::function<void(const Overview&)> done);
  void write(const protocol::ledger::Entry& entry);
  void drain(NodeId node, protocol::ledger::Party party, Task done);
  void release(NodeId node, protocol::ledger::Party party);
  bool replace(NodeId node);

  void power_off(NodeId node);
  void power_on(NodeId node);
  void move_ranks(NodeId from, NodeId to);
  void spread_ranks();
  void check_that_all_agree();

  std::uint32_t loss_percent = 0;

 private:
  void start(NodeId node, const protocol::JobSpec& spec, const protocol::tree::Absent& absent);
  void apply(const AgentPointer& agent, const std::function<void(protocol::tree::Member&)>& event);
  void perform(const AgentPointer& agent, const protocol::tree::Action& action);
  void transmit(const AgentPointer& from, const protocol::tree::Send& send);
  void offer(const Agent& root, const protocol::tree::Absent& absent);
  void write_holds(NodeId node);
  void follow_holds(NodeId node);
  void empty(NodeId node, Task done);
  void open(NodeId node);
  std::vector<NodeId> nodes_that(const std::function<bool(NodeId)>& qualify) const;
  bool is_cut_off(const Agent& agent) const { return stage_.now() < agent.cut_off_until; }

  Stage& stage_;
  std::vector<Machine> machines_;
};

}  // namespace ferry::simulator
