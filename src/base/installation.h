// Where ferry's own files are, found from the running program so that an installation can move.
#pragma once

#include <string>
#include <string_view>

namespace ferry {

std::string own_executable();

// PREFIX/lib/ferry/NAME, for a program in PREFIX/bin.
std::string installed_file(std::string_view name);

}  // namespace ferry
