// What a job has on each node, by `scontrol show job --details`. Nodes that are alike share a line
// such as "Nodes=n[0-1] CPU_IDs=0-3 Mem=500 GRES=gpu:h200:2(IDX:0,2)".
#pragma once

#include <cstdint>
#include <string>

namespace ferry::scheduler::slurm {

// Slurm writes a size as in 250M or 1.50G.
std::uint64_t mebibytes_in(std::string_view size);

// The value for --gres that gives one node what the description's first has. Empty for none.
std::string resources_of_node(std::string_view description);

bool has_unequal_resources(std::string_view description);

// Keeps one of those lines: that with the most generic resources, and then the most memory.
std::string with_largest_node(std::string_view description);

}  // namespace ferry::scheduler::slurm
