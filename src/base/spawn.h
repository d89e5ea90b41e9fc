// Starting another program.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry {

struct Spawning {
  std::vector<std::string> arguments;
  std::vector<int> descriptors;  // become the program's descriptors 0, 1, 2, ...; it gets no others
  std::optional<std::vector<std::string>> environment;  // if not set, this process's environment
  bool blocks_signals = false;
};

// Starts the program in its own session, so that signals from the terminal or to this process group
// do not reach it. It ignores no signal, even if this process does.
Result<pid_t> spawn(const Spawning& spawning);

// What to do when the kernel refuses a new process with EAGAIN.
constexpr const char* process_limit_advice = "see ulimit -u and kernel.pid_max";

// The strings as the null-terminated array that execve takes.
inline std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace ferry
