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
  std::vector<int> descriptors;                         // become its 0, 1, 2, ...; it has no others
  std::optional<std::vector<std::string>> environment;  // none: this process's
  bool blocks_signals = false;
};

// In a session of its own, so that neither the terminal's signals nor the death of this process
// group reach it. It ignores no signal, whatever this process does.
Result<pid_t> spawn(const Spawning& spawning);

// As execve takes them.
inline std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace ferry
