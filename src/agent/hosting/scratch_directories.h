// This node's directory for temporary files, and the scratch directories that ranks without
// namespaces have in it.
#pragma once

#include <string>

#include "base/result.h"

namespace ferry::agent {

// The agent's own TMPDIR. Empty if it has none.
std::string tmpdir_of_node();
// As mpirun's daemon does. It waits for that disk for a few seconds at most.
Result<> make_tmpdir_of_node();

std::string name_scratch_directory();

// Removes this user's scratch directories that no process holds, as after a loss of power.
void remove_orphaned_scratch_directories();

}  // namespace ferry::agent
