// From the options of `ferry run` to all that a launch needs. Nothing is started here.
#pragma once

#include "cli/launch/launchers.h"
#include "cli/launch/nodes.h"
#include "net/key.h"

namespace ferry::cli {

struct Plan {
  Launcher launcher = Launcher::stand_in;
  protocol::JobSpec spec;  // without the ports of agents that are yet to start
  net::Key root_key;
  std::vector<AgentCommand> agent_commands;
  bool common_cpu = false;
  std::vector<std::string> notes;  // where the original launcher would have done otherwise
  LinePlaces places;
  Result<> has_files;  // fails if ranks would begin without those that have left with a node
};

Result<AgentOptions> describe_agents(const RunOptions& options, Launcher launcher, JobId job);

// Every error is the user's: options that do not fit together, a bad host file, too few slots.
Result<Plan> make_plan(RunOptions options);

}  // namespace ferry::cli
