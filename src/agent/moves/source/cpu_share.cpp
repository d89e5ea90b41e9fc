#include "agent/moves/source/cpu_share.h"

#include <fcntl.h>
#include <unistd.h>

#include <cmath>

#include "base/fd.h"
#include "base/log.h"

namespace ferry::agent {

// A session that the agent has not begun belongs to other programs too.
void CpuShare::set_frozen_ranks(std::size_t count) {
  constexpr double weight_per_step = 1.25;
  const double sessions = 1.0 + static_cast<double>(count);
  const int niceness =
      std::max(-20, -static_cast<int>(std::log(sessions) / std::log(weight_per_step)));
  if (std::exchange(niceness_, niceness) == niceness || getsid(0) != getpid()) return;
  const Result<> set = open_file("/proc/self/autogroup", O_WRONLY).and_then([&](const Fd& file) {
    return write_all(file.get(), as_bytes(std::to_string(niceness)));
  });
  if (!set) log_debug("the agent keeps its share of the CPUs: {}", set.error().message);
}

}  // namespace ferry::agent
