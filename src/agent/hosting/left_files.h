// The files that a rank has left in its scratch directory, which ends with the rank.
#pragma once

#include <string>

#include "base/result.h"

namespace ferry::agent {

// Copies the regular ones into the new directory `target`, and returns how many there were. Both
// paths are as the keeper sees them, so that a moved rank's copies go home with its other files.
Result<std::size_t> save_left_files(int keeper_pid, const std::string& scratch,
                                    const std::string& target);

// A line for the rank's standard error. Empty if it has left no file.
std::string notice_of_left_files(std::string_view who, const std::string& target,
                                 const Result<std::size_t>& saved);

}  // namespace ferry::agent
