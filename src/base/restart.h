// Starting this process's program again with another environment. It is for ferry's libraries, and
// only before any code of the program has run.
#pragma once

#include <string>
#include <vector>

namespace ferry {

std::vector<std::string> own_arguments();
std::vector<std::string> own_environment();

// Returns only if it fails. The process keeps its name, even if it runs a script.
void restart_with(std::vector<std::string> environment);

}  // namespace ferry
