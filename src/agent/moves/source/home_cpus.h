// Chooses the CPU that each rank of a full node stays on during a drain. See
// rank/engine/home_cpu.h.
#pragma once

#include <future>
#include <map>

#include "agent/hosting/ranks.h"

namespace ferry::agent {

using CpusOfRanks = std::map<Rank, int>;

// A rank keeps its present CPU, unless a lower rank has that too. There must be one for each.
CpusOfRanks choose_home_cpus(const CpusOfRanks& present, std::vector<int> cpus);

// The first thread that needs them reads them. Empty unless there is one rank for each CPU.
using HomeCpus = std::shared_future<CpusOfRanks>;
HomeCpus find_home_cpus(const Ranks& ranks);

}  // namespace ferry::agent
