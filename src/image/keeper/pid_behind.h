// A process's pid as the caller's /proc shows it, whatever namespace either is in.
#pragma once

#include <algorithm>
#include <cstdlib>

#include "base/fd.h"

namespace ferry::image::keeper {

inline Result<int> pid_behind(int pidfd) {
  const std::string info = FERRY_TRY(read_file(fmt::format("/proc/self/fdinfo/{}", pidfd)));
  const std::size_t label = info.find("\nPid:");
  if (label == std::string::npos) return fail("the kernel does not name a pidfd's process");
  return std::max(0, std::atoi(info.c_str() + label + 5));  // -1 if it has ended already
}

}  // namespace ferry::image::keeper
