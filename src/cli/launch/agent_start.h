// One command that starts agents, from its start until they have all said where they listen.
#pragma once

#include <set>

#include "base/fd.h"
#include "cli/launch/launchers.h"
#include "net/key.h"
#include "net/loop.h"
#include "net/socket.h"

namespace ferry::cli {

class AgentStart {
 public:
  // Fills in the ports of the command's nodes. `done` may destroy this.
  AgentStart(net::Loop& loop, const AgentCommand& command, std::vector<protocol::NodeSpec>& nodes,
             std::function<void(Result<>)> done);

  // Each agent gets `key` when it asks. The standard error of an agent or a supervisor goes to
  // `log`.
  Result<pid_t> run(const net::Key& key, int log);

 private:
  void set_deadline();
  void look_for_suspension();
  void read_output();
  void take_line(std::string_view line);
  std::optional<std::pair<NodeId, std::string_view>> parse(std::string_view line,
                                                           std::string_view first_word) const;
  void give_key(NodeId node, std::string_view request);
  void write_input();
  std::vector<std::string> silent_nodes() const;
  void give_up(std::string_view why);

  net::Loop& loop_;
  const AgentCommand& command_;
  std::vector<protocol::NodeSpec>& nodes_;
  std::function<void(Result<>)> done_;
  net::Key key_;
  std::set<NodeId> answered_;
  std::string unwritten_;  // at most one answer for each node
  Fd input_;
  Fd output_;
  std::optional<net::Watch> input_watch_;
  std::optional<net::Watch> watch_;
  net::Timer deadline_;
  net::Timer next_look_;
  net::Pending question_;
  std::string unfinished_line_;
  std::string last_remark_;  // any other line: a login's banner, or why ssh failed
};

}  // namespace ferry::cli
