// Commands in text, with a shell's quotes and backslashes but none of its expansions.
#pragma once

#include <vector>

#include "base/result.h"
#include "base/shell_quoting.h"

namespace ferry::cli {

Result<std::vector<std::string>> split_shell_words(std::string_view text,
                                                   std::string_view quotes = "'\"");

// Those that are neither blank nor comments. A backslash at the end of one joins it to the next.
std::vector<std::string> meaningful_lines(std::string_view text);

}  // namespace ferry::cli
