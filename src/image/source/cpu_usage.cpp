#include "image/source/cpu_usage.h"

namespace ferry::image {
namespace {

void renew_threads(CpuHistory& times, const std::vector<Thread>& threads) {
  const auto earlier = std::exchange(times.threads, {});
  for (const Thread& thread : threads) {
    CpuTimes::OfThread& entry = times.threads.emplace_back(CpuTimes::find(earlier, thread.id));
    entry.id = thread.id;
    entry.used += thread.cpu_time;
    entry.usage += thread.usage;
  }
}

}  // namespace

Result<UsageHere> capture_cpu_times(Tracee& tracee, Image& image) {
  Calls calls(tracee);
  const Address usage = calls.place(rusage{});
  const Address children = calls.place(rusage{});
  const Address total = calls.place(timespec{});
  calls.add("read the CPU time", SYS_getrusage, RUSAGE_SELF, usage);
  calls.add("read the children's CPU time", SYS_getrusage, RUSAGE_CHILDREN, children);
  calls.add("read the CPU time", SYS_clock_gettime, CLOCK_PROCESS_CPUTIME_ID, total);
  FERRY_TRY(calls.run());
  UsageHere here{to_duration(calls.fetch<timespec>(total)),
                 ResourceUsage::from(calls.fetch<rusage>(usage))};
  const ResourceUsage by_children = ResourceUsage::from(calls.fetch<rusage>(children));
  CpuHistory& times = image.cpu_times = FERRY_TRY(load_cpu_history(tracee.memory()));
  ++times.moves;
  times.total += here.own_time;
  times.own += here.with_children;
  times.children += by_children;
  here.with_children += by_children;
  renew_threads(times, image.threads);
  return here;
}

void renew_process_clocks(CpuHistory& times, const std::map<std::int32_t, Duration>& used_here) {
  static_assert(std::tuple_size_v<decltype(CpuTimes::processes)> >= tree_processes_max);
  const auto earlier = std::exchange(times.processes, {});
  for (const auto& [pid, used] : used_here)
    times.processes.push_back({pid, CpuTimes::find(earlier, pid).used + used});
}

}  // namespace ferry::image
