// Picks the CPUs for a rank. Cores are claimed across the whole machine, so that stand-in nodes and
// jobs that share it keep out of each other's way without knowing of each other.
#pragma once

#include <memory>
#include <vector>

#include "protocol/job_spec.h"

namespace ferry::agent {

// Within this process's affinity mask.
std::size_t count_cores();

struct CpuClaim {
  std::vector<int> cpus;        // empty if the rank stays unbound
  std::shared_ptr<void> token;  // the cores are taken while this lives
};

// Where too few cores are free, a rank is better off unbound than sharing one.
CpuClaim claim_cpus(const protocol::Binding& binding, Rank rank);

}  // namespace ferry::agent
