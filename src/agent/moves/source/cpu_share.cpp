#include "agent/moves/source/cpu_share.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cmath>
#include <future>

#include "base/catching.h"
#include "base/fd.h"
#include "base/log.h"
#include "base/timeouts/planner.h"

namespace ferry::agent {

// The kernel asks the same right for a thread's priority as for a session's.
bool CpuShare::can_be_raised() {
  const auto ask_once = []() -> Result<bool> {
    static const bool has_right =
        std::async(std::launch::async, [] { return setpriority(PRIO_PROCESS, 0, -20) == 0; }).get();
    return has_right;
  };
  return catching(ask_once).value_or(false);
}

// A session that the agent has not begun belongs to other programs too.
void CpuShare::set_ranks(std::size_t frozen, std::size_t beside_replay) {
  // Ranks that wait for a stopped one spin, and would take half of each CPU from its snapshot.
  constexpr std::size_t weight_beside_replay = 5;
  constexpr double weight_per_step = 1.25;
  const double sessions = 1.0 + static_cast<double>(frozen + weight_beside_replay * beside_replay);
  const int niceness =
      std::max(-20, -static_cast<int>(std::log(sessions) / std::log(weight_per_step)));
  if (std::exchange(niceness_, niceness) != niceness && getsid(0) == getpid()) apply();
}

// The kernel takes ten such writes a second from all ordinary users together. write_all() would
// spin on its EAGAIN, since the file is always ready.
void CpuShare::apply() {
  const std::string text = std::to_string(niceness_);
  const Result<> set = open_file("/proc/self/autogroup", O_WRONLY).and_then([&](const Fd& file) {
    return write(file.get(), text.data(), text.size()) < 0 ? fail_errno("cannot write")
                                                           : Result<>();
  });
  if (set) return;
  log_debug("the agent keeps its share of the CPUs: {}", set.error().message);
  if (set.error().error_number == EAGAIN)
    retry_.after(timeouts::autogroup_retry, [this] { apply(); });
}

}  // namespace ferry::agent
