// The variables that a node gives the tasks of a step, as through a TaskProlog or a plugin. The
// agent is that task. It tells them from the launcher's by digests of what srun had.
#pragma once

#include <string>
#include <vector>

namespace ferry::scheduler {

// In a job's environment: the names, with '=' between them, whose values no node may change.
constexpr const char* fixed_names_variable = "FERRY_FIXED_VARIABLES";
constexpr const char* all_names = "*";
std::string all_names_on_this_node();

// Likewise: HEIR:NODE for each gone node, with '=' between them. A directory that a node names
// after itself has the gone node's name for the ranks of its heir, since their files are in that
// one.
constexpr const char* former_nodes_variable = "FERRY_FORMER_NODES";

// NAME=value, for the command that starts the step.
std::string describe_own_variables();

// In an agent: the job's environment with this node's changes. A value that the launch line or
// ferry has chosen stays. A container's runtime makes changes too, so behind one nothing is removed
// and the search paths stay.
std::vector<std::string> with_variables_of_node(std::vector<std::string> environment,
                                                bool is_in_container);

}  // namespace ferry::scheduler
