// How a site's health command is run.
#pragma once

#include <string>
#include <vector>

#include "base/installation.h"

namespace ferry::agent {

inline std::vector<std::string> health_command_line(const std::string& command,
                                                    const std::string& directory,
                                                    const std::string& job, const std::string& node,
                                                    bool is_second_try = false) {
  // Slurm sends a job's signals to all its processes. The empty line starts the clock, because the
  // working directory's server is no part of this node. In a second try, ferry's own checks fail
  // with 113.
  constexpr const char* script = R"(trap "" HUP INT QUIT USR1 USR2 ALRM XCPU VTALRM PROF IO PWR
cd "$1"; echo
export PATH="$PATH:$3" FERRY_JOB="$4" FERRY_NODE="$5" FERRY_PASS_UNCHECKED="$6"
(eval "set --; $2"); status=$?
[ -z "$6" ] || [ $status = 113 ] || status=0
exit $status)";
  return {"/bin/sh",
          "-c",
          script,
          "sh",
          directory,
          command,
          installed_search_path("health"),
          job,
          node,
          is_second_try ? "1" : ""};
}

}  // namespace ferry::agent
