// Finding the agents on this host that serve a job.
#pragma once

#include <sys/types.h>

#include "agent/health/local_drain_socket.h"

namespace ferry::cli {

// A process that claims to be an agent. Any user can start a process that claims this falsely.
struct LocalAgent {
  int pid = 0;
  uid_t user = 0;
  agent::DrainSocketAddress drain_socket;
};

struct LocalAgents {
  std::vector<LocalAgent> found;

  // Sockets with an agent's name whose process was not found: it is another user's, or outside this
  // pid namespace, or not an agent of this version.
  std::size_t unreachable = 0;
};

Result<LocalAgents> find_local_agents();

// With their sockets for the jobs that they have yet to join.
std::vector<LocalAgent> find_standing_agents();

}  // namespace ferry::cli
