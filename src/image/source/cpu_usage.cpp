#include "image/source/cpu_usage.h"

namespace ferry::image {
namespace {

void renew_threads(CpuTimes& times, const std::vector<Thread>& threads) {
  const auto earlier = std::exchange(times.threads, {});
  for (std::size_t i = 0; i < std::min(threads.size(), times.threads.size()); ++i) {
    CpuTimes::OfThread& entry = times.threads[i] = CpuTimes::find(earlier, threads[i].id);
    entry.id = threads[i].id;
    entry.used += threads[i].cpu_time;
    entry.usage += threads[i].usage;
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
  CpuTimes& times = image.cpu_times = FERRY_TRY(tracee.memory().load<CpuTimes>(stub::cpu_times));
  ++times.moves;
  times.mark = CpuTimes::valid;
  times.total += here.own_time;
  times.own += here.with_children;
  times.children += by_children;
  here.with_children += by_children;
  renew_threads(times, image.threads);
  return here;
}

void renew_process_clocks(CpuTimes& times, const std::map<std::int32_t, Duration>& used_here) {
  static_assert(std::tuple_size_v<decltype(times.processes)> >= tree_processes_max);
  const auto earlier = std::exchange(times.processes, {});
  std::ranges::transform(used_here, times.processes.begin(), [&](const auto& process) {
    return CpuTimes::OfProcess{process.first,
                               CpuTimes::find(earlier, process.first).used + process.second};
  });
}

}  // namespace ferry::image
