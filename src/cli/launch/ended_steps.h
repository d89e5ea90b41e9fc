// The steps of jobs that have ended, but which the scheduler goes on listing because a node has
// rebooted, or a rank has left a command on the script's node. A later job of the allocation must
// not take them for running ones.
#pragma once

#include <string>

namespace ferry::cli {

void note_ended_step(const std::string& allocation, const std::string& step_name);
bool has_step_ended(const std::string& allocation, const std::string& step_name);

}  // namespace ferry::cli
