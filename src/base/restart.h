// Starting this process again, with another program or another environment.
#pragma once

#include <string>
#include <vector>

namespace ferry {

std::vector<std::string> own_arguments();
std::vector<std::string> own_environment();

// Returns only if it fails.
void execute(const std::string& path, std::vector<std::string> arguments,
             std::vector<std::string> environment);

// Likewise. The process keeps its name, even if it runs a script. This is for ferry's libraries,
// before any code of the program has run.
void restart_with(const std::vector<std::string>& environment);

}  // namespace ferry
