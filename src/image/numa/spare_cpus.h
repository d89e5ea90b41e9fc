// Keeps the threads of a copy off the CPUs of the ranks that run meanwhile.
//
// The kernel spreads several busy threads over all CPUs, even if one CPU is spare. A job with short
// steps then waits for each turn that such a thread gets. See journal/exact-tracking.md.
#pragma once

#include <vector>

namespace ferry::image {

// Those of the host's CPUs that these processes do not use.
std::vector<int> cpus_unused_by(const std::vector<int>& pids);

// The same for the programs that run below this process, whichever they are by now.
std::vector<int> cpus_unused_by_guests();

// While it lives, its thread and those that this starts stay on these CPUs. None stands for all.
class OnCpus {
 public:
  explicit OnCpus(const std::vector<int>& cpus);
  OnCpus(const OnCpus&) = delete;
  OnCpus& operator=(const OnCpus&) = delete;
  ~OnCpus();
};

}  // namespace ferry::image
