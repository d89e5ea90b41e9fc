// Reading the notes of notes.h.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace ferry::image {

// An error if the process has had no room for a note.
Result<std::vector<std::filesystem::path>> list_notes(int pid);

}  // namespace ferry::image
