// The CPUs that a node's running ranks leave to its pre-copies.
#pragma once

#include <future>
#include <vector>

#include "agent/hosting/ranks.h"
#include "image/numa/spare_cpus.h"

namespace ferry::agent {

// The first thread that asks for them looks at the ranks.
using SpareCpus = std::shared_future<std::vector<int>>;
SpareCpus find_spare_cpus(const Ranks& ranks);

}  // namespace ferry::agent
