// What Slurm's variables and commands say.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::cli::slurm {

bool in_allocation();
std::string variable(const char* name);  // empty if unset

// How Slurm's commands are to name an allocation. One task of an array has the array's own id,
// which they would take for all its tasks.
std::string job_argument(const std::string& allocation);

// The output of one of Slurm's commands.
Result<std::string> run(std::vector<std::string> command);
std::string query(std::vector<std::string> command);  // empty if it fails or times out

// Whether Slurm adds up a job's resident sizes, and kills it if they pass its limit. True if Slurm
// does not answer.
bool may_poll_memory();

// The value of NAME= in the output of `scontrol show`, once for each record.
std::vector<std::string_view> values_in(std::string_view output, std::string_view name);

// The command that prints one field, such as "%T", for each of these nodes.
std::vector<std::string> sinfo_arguments(std::span<const std::string> nodes,
                                         std::string_view field);
std::map<std::string, std::string> parse_sinfo(std::string_view output);
bool is_in_service(std::string_view state);  // as "%T" gives it

// The command that prints the nodes that a running allocation has now.
std::vector<std::string> nodes_arguments(const std::string& allocation);
std::set<std::string> parse_nodes(std::string_view output);

}  // namespace ferry::cli::slurm
