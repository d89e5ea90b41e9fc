// Keeps a pre-copy's threads off the CPUs of the running ranks.
//
// The kernel spreads several busy threads over all CPUs, even if one CPU is spare. A job with short
// steps then waits for each turn that such a thread gets. See journal/exact-tracking.md.
#pragma once

#include <future>
#include <vector>

#include "agent/hosting/ranks.h"

namespace ferry::agent {

// The first thread that asks for them looks at the ranks.
using SpareCpus = std::shared_future<std::vector<int>>;
SpareCpus find_spare_cpus(const Ranks& ranks);

// While it lives, its thread and those that this starts stay on these CPUs. None stands for all.
class OnCpus {
 public:
  explicit OnCpus(const std::vector<int>& cpus);
  OnCpus(const OnCpus&) = delete;
  OnCpus& operator=(const OnCpus&) = delete;
  ~OnCpus();
};

}  // namespace ferry::agent
