// A program that neither the command's end nor Ctrl-C cuts short.
#pragma once

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/fd.h"
#include "base/spawn.h"

namespace ferry::cli {

// Blocks, and returns the status as waitpid() gives it.
inline Result<int> run_with_streams(const std::vector<std::string>& arguments, int output,
                                    int errors) {
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDONLY));
  const pid_t pid = FERRY_TRY(spawn({arguments, {nothing.get(), output, errors}}));
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) < 0)
    return fail_errno("cannot wait for {}", arguments.front());
  return status;
}

inline Result<int> run_to_its_end(const std::vector<std::string>& arguments, int output) {
  return run_with_streams(arguments, output, STDERR_FILENO);
}

}  // namespace ferry::cli
