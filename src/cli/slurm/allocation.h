// The Slurm allocation that ferry runs in, and the step that carries its agents.
#pragma once

#include <map>

#include "cli/launch/launchers.h"

namespace ferry::cli::slurm {

bool in_allocation();
std::string variable(const char* name);  // empty if it is not set

// What one of Slurm's commands prints. Empty if it fails, or takes too long.
std::string query(std::vector<std::string> command);

// "72(x2),36" is 72, 72 and 36.
Result<std::vector<std::uint32_t>> expand_counts(std::string_view text);

// A node has a slot for each task that its CPUs can hold, and by default runs the tasks that Slurm
// has given it.
Result<std::vector<Host>> allocated_hosts(Ports ports);

// Also sets each host's address to the one that Slurm has for it.
AgentCommand srun_command(std::span<Host> hosts);

// Asks sinfo for one field, such as "%T", of each of these nodes.
std::vector<std::string> sinfo_arguments(std::span<const std::string> nodes,
                                         std::string_view field);
std::map<std::string, std::string> parse_sinfo(std::string_view output);

}  // namespace ferry::cli::slurm
