// This node's directory for temporary files, and the scratch directories that ranks without
// namespaces have in it.
#pragma once

#include <string>

namespace ferry::agent {

// The agent's own TMPDIR. Empty if it has none.
std::string tmpdir_of_node();
// As mpirun's daemon does. It asks the disk only if the agent has started without that directory.
void make_tmpdir_of_node();

std::string name_scratch_directory();

// Removes this user's scratch directories that no process holds, as after a loss of power.
void remove_orphaned_scratch_directories();

}  // namespace ferry::agent
