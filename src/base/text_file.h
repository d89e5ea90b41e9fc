// Reads the files that describe a launch: those of hosts, programs and ranks.
#pragma once

#include <string>

#include "base/result.h"

namespace ferry {

// The text in UTF-8, without a byte order mark. Refuses a file that is too large, or is no text.
Result<std::string> read_text_file(const std::string& path);

}  // namespace ferry
