// Where ferry's own files are, found from the running program so that an installation can move.
#pragma once

#include <string>
#include <string_view>

namespace ferry {

// Whether an upgrade has replaced or removed the running program.
bool is_installation_replaced();

// From then on the two functions below answer from this copy of the installation, if it exists.
// Call this before any thread starts.
void set_copy_of_installation(std::string prefix);
std::string copy_of_installation();

std::string own_executable();

// PREFIX/lib/ferry/NAME, for a program in PREFIX/bin.
std::string installed_file(std::string_view name);

// A path by which ferry-keeper can be run. The first call opens it, for a copy of the installation
// that is on a noexec mount.
std::string keeper_program();

// PREFIX/lib/ferry/NAME and its copy, as a part of PATH. Unlike those above, this touches no disk.
std::string installed_search_path(std::string_view name);

}  // namespace ferry
