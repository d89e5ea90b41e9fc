// Running other programs.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "net/socket.h"

namespace ferry::agent {

struct StandardDescriptors {
  int input = 0;
  int output = 1;
  int error = 2;
};

// In a session of its own, so that neither the terminal's signals nor the death of this process
// group reach it, and with no descriptor but these three.
Result<pid_t> spawn(std::vector<std::string> arguments, StandardDescriptors descriptors);

// Runs a program to its end and yields all that it printed, which is also the error if it fails.
// The error has a number only if the program, or a shell's command, could not be run at all.
// Dropping the work kills the program.
[[nodiscard]] net::Pending run_program(net::Loop& loop, std::vector<std::string> arguments,
                                       std::function<void(Result<std::string>)> done);

}  // namespace ferry::agent
