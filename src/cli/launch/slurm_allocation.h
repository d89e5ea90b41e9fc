// The Slurm allocation that ferry runs in, and the step that carries its agents.
#pragma once

#include <map>

#include "cli/launch/launchers.h"

namespace ferry::cli::slurm {

// "72(x2),36" is 72, 72 and 36.
Result<std::vector<std::uint32_t>> expand_counts(std::string_view text);
std::string compress_counts(std::span<const std::uint32_t> counts);

// A node has a slot for each task that its CPUs can hold, and by default runs the tasks that Slurm
// has given it.
Result<std::vector<Host>> allocated_hosts(Ports ports,
                                          std::optional<std::uint32_t> step_cpus_per_task);

std::map<std::string, std::string> look_up_addresses(std::span<const std::string> names);

// Also sets each host's address to the one that Slurm has for it.
AgentCommand srun_command(std::span<Host> hosts, const AgentOptions& agents);

// The command that runs an agent with these arguments on each of these nodes of the allocation.
// The caller fills in its nodes.
AgentCommand step_command(std::span<const std::string> names, const AgentOptions& agents,
                          std::vector<std::string> agent);

// The variables that describe the allocation and are outdated, because nodes have left it.
std::map<std::string, std::string> find_current_variables();

// The nodes that the allocation has had, and that its variables no longer list.
std::vector<std::string> gone_nodes();

}  // namespace ferry::cli::slurm
