#include "image/keeper/cpu_limits.h"

#include <sys/resource.h>
#include <sys/uio.h>

#include <csignal>

#include "base/kernel_time.h"
#include "base/timeouts/image.h"
#include "image/keeper/process_stat.h"
#include "image/keeper/start_times.h"
#include "image/trace/stub.h"

namespace ferry::image::keeper {
namespace {

// After an exec, the program's own clock counts only this host's time.
bool has_executed(int pid) {
  char byte = 0;
  const iovec own{&byte, 1};
  const iovec carried_times{reinterpret_cast<void*>(stub::cpu_times), 1};
  return process_vm_readv(pid, &own, 1, &carried_times, 1, 0) < 0 && errno == EFAULT;
}

// A freeze reads the limit and the pending signals at different moments, so a process that is
// stopped is warned later. False if the pid is another program's by now.
bool warn(const StartTime& process, rlimit limit) {
  const std::string text = read_stat(process.pid);
  const std::optional<StatLine> line = parse_stat_line(text);
  if (!line) return true;
  if (line->start_ticks != process.ticks || has_executed(process.pid)) return false;
  ++limit.rlim_cur;
  if (text[line->parent_offset - 2] != 't' &&
      prlimit(process.pid, RLIMIT_CPU, &limit, nullptr) == 0)
    kill(process.pid, SIGXCPU);
  return true;
}

// Returns the time until the next look, unless the process has ended.
std::optional<Duration> look_at(const StartTime& process) {
  rlimit limit{};
  clockid_t clock{};
  timespec used_here{};
  if (prlimit(process.pid, RLIMIT_CPU, nullptr, &limit) != 0 && errno == ESRCH) return std::nullopt;
  if (limit.rlim_cur >= limit.rlim_max || limit.rlim_cur > INT32_MAX ||
      clock_getcpuclockid(process.pid, &clock) != 0 || clock_gettime(clock, &used_here) != 0)
    return timeouts::cpu_limit_look_max;
  const Duration left =
      std::chrono::seconds(limit.rlim_cur) - process.cpu_time - to_duration(used_here);
  if (left <= Duration::zero() && !warn(process, limit)) return std::nullopt;
  static const long cpus = std::max(sysconf(_SC_NPROCESSORS_CONF), 1L);
  return std::clamp(left / cpus, timeouts::cpu_limit_look_min, timeouts::cpu_limit_look_max);
}

}  // namespace

void CpuLimits::watch(const std::vector<StartTime>& arrived) {
  for (const StartTime& process : arrived) {
    const std::optional<StatLine> here = parse_stat_line(read_stat(process.pid));
    if (here && process.cpu_time > Duration::zero())
      processes_.push_back({process.pid, here->start_ticks, process.cpu_time});
  }
}

std::optional<Duration> CpuLimits::enforce() {
  std::optional<Duration> soonest;
  std::erase_if(processes_, [&](const StartTime& process) {
    const std::optional<Duration> wait = look_at(process);
    if (wait) soonest = std::min(*wait, soonest.value_or(*wait));
    return !wait;
  });
  return soonest;
}

}  // namespace ferry::image::keeper
