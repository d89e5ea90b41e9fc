// Running another program from the loop.
#pragma once

#include <string>
#include <vector>

#include "net/socket.h"

namespace ferry::agent {

// Runs a program to its end and yields all that it printed, which is also the error if it fails.
// The error has a number only if the program, or a shell's command, could not be run at all.
// Dropping the work kills the program.
[[nodiscard]] net::Pending run_program(net::Loop& loop, std::vector<std::string> arguments,
                                       std::function<void(Result<std::string>)> done);

}  // namespace ferry::agent
