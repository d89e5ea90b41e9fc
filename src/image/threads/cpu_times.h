// The CPU time and other resources that a process used on earlier hosts. A kernel's own counts
// cannot be set, so these are stored at stub::cpu_times, and guest/cpu_time.cpp adds them to the
// kernel's counts.
#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <array>

#include "base/kernel_time.h"
#include "image/trace/stub.h"

namespace ferry::image {

// What Linux fills in of a struct rusage.
struct ResourceUsage {
  static constexpr std::array counters{&rusage::ru_minflt,  &rusage::ru_majflt, &rusage::ru_inblock,
                                       &rusage::ru_oublock, &rusage::ru_nvcsw,  &rusage::ru_nivcsw};

  Duration user{};
  Duration system{};
  long peak_resident_kibibytes = 0;
  std::array<long, counters.size()> counts{};

  void add_to(rusage& usage) const {
    usage.ru_utime = to_timeval(to_duration(usage.ru_utime) + user);
    usage.ru_stime = to_timeval(to_duration(usage.ru_stime) + system);
    usage.ru_maxrss = std::max(usage.ru_maxrss, peak_resident_kibibytes);
    for (std::size_t i = 0; i < counts.size(); ++i) usage.*counters[i] += counts[i];
  }

  static ResourceUsage from(const rusage& usage) {
    ResourceUsage read{to_duration(usage.ru_utime), to_duration(usage.ru_stime), usage.ru_maxrss};
    for (std::size_t i = 0; i < counters.size(); ++i) read.counts[i] = usage.*counters[i];
    return read;
  }

  ResourceUsage& operator+=(const ResourceUsage& more) {
    rusage sum{};
    add_to(sum);
    more.add_to(sum);
    return *this = from(sum);
  }
};

struct CpuTimes {
  struct OfThread {
    std::int64_t id = 0;  // zero ends the list
    Duration used{};
    ResourceUsage usage;
  };

  struct OfProcess {
    std::int64_t id = 0;  // zero ends the list
    Duration used{};
  };

  // A child that has moved with the process. The kernel will credit its parent only with what it
  // uses on the last host.
  struct OfChild {
    std::int32_t pid = 0;  // zero ends the list
    // Equals `pid` once the process is known to have waited for the child, after which the pid may
    // be another child's. A flag could mark the wrong entry, since a move reorders the list.
    std::int32_t reaped_pid = 0;
    ResourceUsage used;  // with its descendants
  };

  static constexpr std::uint64_t valid = 0x6665'7272'7920'6370;

  std::uint64_t mark = 0;
  std::uint64_t moves = 0;  // a reader that sees this change must read again
  Duration total{};
  ResourceUsage own;
  ResourceUsage children;  // that it had waited for before the last move
  std::array<OfChild, 256> moved_children{};
  std::array<OfThread, 1022> threads{};
  std::array<OfProcess, 256> processes{};  // all that have moved with it

  OfThread of_thread(std::int64_t id) const { return find(threads, id); }
  OfProcess of_process(std::int64_t id) const { return find(processes, id); }

  template <class List>
  static List::value_type find(const List& list, std::int64_t id) {
    for (const auto& entry : list) {
      if (entry.id == id || entry.id == 0) return entry;
    }
    return {};
  }
};
static_assert(sizeof(CpuTimes) <= stub::call_table - stub::cpu_times);

}  // namespace ferry::image
