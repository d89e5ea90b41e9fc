// Reads the CPU time of a stopped process, for its next host.
#pragma once

#include "image/image.h"

namespace ferry::image {

// What a process has used on this host.
struct UsageHere {
  Duration own_time{};
  ResourceUsage with_children;  // that it has waited for
};

// Fills in the image's CPU times. It must have its threads.
Result<UsageHere> capture_cpu_times(Tracee& tracee, Image& image);

// `used_here` has each process of the tree.
void renew_process_clocks(CpuHistory& times, const std::map<std::int32_t, Duration>& used_here);

}  // namespace ferry::image
