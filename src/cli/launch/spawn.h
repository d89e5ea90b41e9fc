#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::cli {

struct StandardDescriptors {
  int input = 0;
  int output = 1;
  int error = 2;
};

// In a session of its own, so that neither the terminal's signals nor the death of this process
// group reach it, and with no descriptor but these three.
Result<pid_t> spawn(std::vector<std::string> arguments, StandardDescriptors descriptors);

}  // namespace ferry::cli
