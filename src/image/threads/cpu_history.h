// A process's CpuTimes as an image has them. Those have room for a thousand threads, which would
// cost the agent 112 KiB in each copy of an image.
#pragma once

#include <vector>

#include "image/threads/cpu_times.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {

struct CpuHistory {
  std::uint64_t moves = 0;
  Duration total{};
  ResourceUsage own;
  ResourceUsage children;
  std::vector<CpuTimes::OfChild> moved_children;
  std::vector<CpuTimes::OfThread> threads;
  std::vector<CpuTimes::OfProcess> processes;
};

Result<CpuHistory> load_cpu_history(const RemoteMemory& memory);

// Leaves out the entries for which the process has no room.
Result<> store_cpu_history(const RemoteMemory& memory, const CpuHistory& history);

}  // namespace ferry::image
