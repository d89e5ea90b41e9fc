// Reading the notes of notes.h.
#pragma once

#include <set>

#include "image/proc.h"

namespace ferry::image {

// An error if the process has had no room for a note.
Result<FilePaths> list_notes(int pid);

// The paths in the notes of those kinds.
std::set<std::string> noted_paths(int pid, std::initializer_list<std::string_view> suffixes);

}  // namespace ferry::image
