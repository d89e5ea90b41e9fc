// Decides which CPUs a process may move to. A process can choose its code by the CPU at any time.
// So it needs all the features that it has ever seen, and may compute different results if it sees
// more.
#pragma once

#include <span>

#include "base/loss.h"
#include "image/cpu/features.h"

namespace ferry::image {

struct CpuNeeds {
  std::string vendor;
  CpuFeatures features;              // of all the hosts that it has run on
  std::optional<CpuFeatures> limit;  // with --common-cpu
  std::string limit_gap;  // why the process may use more than `limit`; empty if it cannot
  CpuFeatures
      built_in;  // those beyond `limit` that its programs and libraries have instructions of
};

// For a process that starts on this host.
CpuNeeds first_cpu_needs(const std::vector<std::string>& environment);
CpuNeeds needs_after_running_here(CpuNeeds needs);

// With `limit_gap` as it is now: a process may have loaded a library, or run another program.
CpuNeeds current_cpu_needs(std::span<const int> pids, CpuNeeds needs);

// Checks this host's CPU as a destination.
Result<> check_cpu(const CpuNeeds& needs, const AcceptedLosses& accepted);

}  // namespace ferry::image
