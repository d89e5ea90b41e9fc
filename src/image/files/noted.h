// Reading the notes of notes.h.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "base/result.h"

namespace ferry::image {

// An error if the process has had no room for a note.
Result<std::vector<std::filesystem::path>> list_notes(int pid);

// The paths in the notes of those kinds.
std::set<std::string> noted_paths(int pid, std::initializer_list<std::string_view> suffixes);

}  // namespace ferry::image
