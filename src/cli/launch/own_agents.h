// The agents that `ferry run` starts for its job. They do not depend on it, and destroying this
// object leaves them running.
#pragma once

#include <map>

#include "cli/launch/agent_start.h"
#include "net/socket.h"

namespace ferry::cli {

class OwnAgents {
 public:
  OwnAgents(net::Loop& loop, std::vector<AgentCommand> commands,
            std::vector<protocol::NodeSpec>& nodes, const net::Key& root_key);

  // Fills in the nodes' ports. `done` is called once.
  // Before start(): runs this agent as a child, so that it has this process's limits and umask.
  void skip_login(NodeId node, const std::vector<std::string>& agent);

  void start(std::function<void(Result<>)> done);

  // Once the job has started, srun has done its part.
  void leave_steps();

  // Runs a program beside the agents. Its messages are relayed like theirs, and await_exit() sends
  // it SIGTERM. It is started again if it dies while the job runs.
  Result<> accompany(std::vector<std::string> arguments);

  // Reports the death of an agent that is a child of this process, even if it has already died.
  void on_death(std::function<void(NodeId)> handle);

  // After a failed launch: tells all agents that have started to exit, and waits for that.
  void dismiss(JobId job, net::Task done);

  // After the job: waits for this process's children, and kills those that linger.
  void await_exit(net::Task done);

 private:
  void start_more();
  Result<> start_next();
  Result<> open_log();
  void relay_log();
  void finish_starting(Result<> outcome);
  void dismiss_now(JobId job, net::Task done);
  void dismiss_more(JobId job);
  void restart_companion();
  void reap();
  void kill_children();
  void signal_children(int number);
  void finish_if_all_gone();

  net::Loop& loop_;
  std::vector<AgentCommand> commands_;
  std::vector<protocol::NodeSpec>& nodes_;
  net::Key root_key_;
  AgentCommand companion_{AgentCommand::Kind::supervisor};
  int companion_restarts_ = 0;
  std::size_t commands_run_ = 0;
  std::map<std::size_t, AgentStart> starting_;
  std::map<pid_t, const AgentCommand*> children_;
  std::vector<NodeId> dead_;
  bool dismissing_ = false;
  std::vector<NodeId> undismissed_;
  std::map<NodeId, net::Pending> dismissals_;
  std::function<void(Result<>)> on_started_;
  std::function<void(NodeId)> on_death_;
  net::Task on_all_gone_;
  Pipe log_;  // agents must not hold this process's own standard error open
  std::optional<net::Watch> log_watch_;
  net::Timer timer_;
  net::Signals child_signals_;
};

}  // namespace ferry::cli
