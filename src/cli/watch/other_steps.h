// Slurm kills every process of an allocation on a node that leaves it. This finds the nodes on
// which its steps may still have one.
#pragma once

#include <set>

#include "base/result.h"

namespace ferry::cli {

// Those of `nodes` that a step other than `own_step` uses. Blocks.
Result<std::set<std::string>> find_nodes_in_use(const std::string& allocation,
                                                const std::set<std::string>& nodes,
                                                const std::string& own_step = {});

}  // namespace ferry::cli
