// In a heterogeneous Slurm job, srun starts each part of its line on a component of its own.
#pragma once

#include "cli/launch/nodes.h"
#include "scheduler/allocation.h"

namespace ferry::cli {

// One for each part. Empty if the line uses only the first component, or there are none.
Result<std::vector<scheduler::Component>> components_of_line(const RunOptions& options);

// The spares are the last nodes of the first component.
Result<Nodes> nodes_of_components(const RunOptions& options,
                                  std::span<const scheduler::Component> components,
                                  std::size_t spares);

}  // namespace ferry::cli
