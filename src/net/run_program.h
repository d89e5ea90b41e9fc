// Running another program from the loop.
#pragma once

#include <string>
#include <vector>

#include "net/socket.h"

namespace ferry::net {

// Runs a program to its end, and returns all that it printed. If the program fails, that text is
// the error's message. The error has an error number only if the program, or a shell's command,
// could not be run at all. Destroying the Pending kills the program.
[[nodiscard]] Pending run_program(Loop& loop, std::vector<std::string> arguments,
                                  std::function<void(Result<std::string>)> done,
                                  Task on_first_output = {});

}  // namespace ferry::net
