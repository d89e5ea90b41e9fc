// A process's pid as a /proc shows it, whatever namespace either is in.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <filesystem>

#include "base/fd.h"

namespace ferry::image::keeper {

inline Result<int> pid_behind(int pidfd, std::string_view proc = "/proc") {
  const std::string info = FERRY_TRY(read_file(fmt::format("{}/self/fdinfo/{}", proc, pidfd)));
  const std::size_t label = info.find("\nPid:");
  if (label == std::string::npos) return fail("the kernel does not name a pidfd's process");
  return std::max(0, std::atoi(info.c_str() + label + 5));  // -1 if it has ended already
}

inline int own_pid_in(const std::string& proc) {
  std::error_code unknown;
  return std::atoi(std::filesystem::read_symlink(proc + "/self", unknown).c_str());
}

}  // namespace ferry::image::keeper
