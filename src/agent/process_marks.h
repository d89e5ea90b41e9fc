// Finds the processes that have a memfd of a certain name. Only root and a process's own user can
// read that name.
#pragma once

#include <sys/types.h>

#include <vector>

#include "base/result.h"

namespace ferry::agent {

// Begins the mark of every agent that serves a job; see health/local_drain_socket.h.
constexpr std::string_view drain_socket_prefix = "ferry-agent-";

struct ProcessMark {
  int pid = 0;
  uid_t user = 0;
  std::string name;  // of the memfd
};

// Those whose names begin with the prefix.
Result<std::vector<ProcessMark>> find_process_marks(std::string_view prefix);

}  // namespace ferry::agent
