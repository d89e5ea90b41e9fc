// A command's line to the agent of one node, after the job's end. If the node has no agent, one is
// started as the launch did. That agent exits when the line closes.
#pragma once

#include <map>

#include "agent/home/line.h"
#include "cli/launch/agent_start.h"

namespace ferry::cli {

// What all calls of one command share.
struct CallSetting {
  protocol::JobSpec spec;  // only its id, its nodes and how agents start
  net::Credentials credentials;
  protocol::home::Permit permit{};
  bool has_agents = true;           // some that take these credentials may be at the listed ports
  protocol::home::Gather question;  // what is the same for all nodes
  std::set<std::string> outside;    // nodes that count as gone, but whose agents may give files
  std::set<std::string> unstarted;  // nodes on which this command cannot start an agent
  bool only_asks = false;           // and has no store delivered
  std::map<std::string, std::string> allocations;  // by node, where that is not the spec's
};

class NodeCall {
 public:
  using Answer = Result<protocol::home::Gathered>;

  // `done` is called when node() is known. `setting` must outlive the call.
  NodeCall(net::Loop& loop, const CallSetting& setting, NodeId node, net::Task done);
  ~NodeCall();

  const protocol::home::FirstNode& node() const { return node_; }
  bool may_be_cut_off() const { return has_met_silence_ || is_silent_; }

  // One question at a time. `done` is never called from within.
  void ask(const protocol::home::Gather& gather, std::function<void(Answer)> done);

 private:
  void dial(std::function<void(const Error&)> otherwise);
  void open_line(std::shared_ptr<net::Connection> connection);
  void probe(const Error& why_no_agent);
  void start_agent();
  void note_start(const Result<>& started);
  void give_up(const Error& error);
  void hear(protocol::home::Message message);
  void lose_line(const Error& error);
  int end_command();

  net::Loop& loop_;
  const CallSetting& setting_;
  NodeId id_;
  net::Task done_;
  protocol::home::FirstNode node_;
  bool is_up_ = false;            // its kernel or its shell has answered
  bool is_silent_ = false;        // to the probe
  bool has_met_silence_ = false;  // in the call to the listed port, or on the line
  AgentCommand command_;
  std::vector<protocol::NodeSpec> announced_;
  std::optional<AgentStart> start_;
  pid_t pid_ = 0;  // of the command
  net::Pending pending_;
  std::optional<agent::home::Line> line_;
  std::function<void(Answer)> on_answer_;
  net::Timer soon_;
};

}  // namespace ferry::cli
