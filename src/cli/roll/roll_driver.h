// Runs a Rollout against a real job, and tells the user how far it is.
#pragma once

#include "cli/roll/job_link.h"
#include "net/worker.h"
#include "protocol/roll/rollout.h"

namespace ferry::cli {

class RollDriver {
 public:
  struct Commands {
    std::string shell_command;
    std::vector<std::string> drain_options;
    int output = 0;  // the descriptor for the progress, and for what the commands print
  };

  RollDriver(JobLink& job, const protocol::roll::Settings& settings, Commands commands);

  // Returns why the roll has stopped. Empty if every node is done.
  std::vector<std::string> run();
  bool is_done(NodeId node) const { return machine_.is_done(node); }
  bool has_done_any() const { return has_done_any_; }

 private:
  using Rollout = protocol::roll::Rollout;

  void perform(const protocol::roll::Write& write) { job_.write(write); }
  void perform(const Rollout::Drain& drain);
  void perform(const Rollout::StartTurn& turn);
  void perform(const Rollout::BringBack& order);
  void perform(const Rollout::Notice& notice);
  void run_beside(NodeId node, auto work, auto done);
  std::vector<std::string> ferry_arguments(const char* subcommand) const;
  void show(std::string_view nodes, std::string_view text) const;

  JobLink& job_;
  protocol::roll::Settings settings_;
  Commands commands_;
  Rollout machine_{settings_};
  net::Loop loop_;
  std::map<NodeId, net::Worker> workers_;          // of the nodes that have an action under way
  std::map<NodeId, std::string> reasons_to_wait_;  // the last for each node
  std::map<NodeId, std::string> reasons_to_stay_closed_;
  std::vector<std::string> failures_;
  bool has_done_any_ = false;
};

}  // namespace ferry::cli
