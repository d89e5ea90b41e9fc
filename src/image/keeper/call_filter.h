// A seccomp filter for a static program alone, whose calls the owner service answers.
#pragma once

#include <fcntl.h>

#include "image/keeper/node_processes.h"
#include "image/keeper/static_programs.h"

namespace ferry::image::keeper {

inline bool needs_call_filter(const char* path, const struct stat& status) {
  const long file = syscall(SYS_open, path, O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  ProgramFile program;
  program.read(static_cast<int>(file), status);
  syscall(SYS_close, file);
  return program.counts_as_static();
}

// Before the exec, in a process that has the preloaded library.
Result<> install_call_filter();

// In the owner service, when the listener is readable.
void answer_filtered_call(int listener, const NodeProcesses& processes);

}  // namespace ferry::image::keeper
