// Where this node keeps the TMPDIR of each rank whose job has set none.
#pragma once

#include <string>

#include "protocol/ids.h"

namespace ferry::agent {

std::string name_scratch_directory(JobId job, Rank rank);

// Removes this user's scratch directories that no process holds, as after a loss of power. What
// a rank has written there is set aside.
void remove_orphaned_scratch_directories();

}  // namespace ferry::agent
