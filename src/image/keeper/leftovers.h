// Without ferry, a program that has no TMPDIR would have made its temporary files in the host's own
// directory for them, and what it did not remove would still be there.
#pragma once

#include <filesystem>

namespace ferry::image::keeper {

// Moves what is in the scratch directory to `temporary`, and replaces nothing there. If a name is
// taken, the scratch directory goes there with what remains, as `ferry-left-...`.
void keep_leftovers(const std::filesystem::path& scratch, const std::filesystem::path& temporary);

}  // namespace ferry::image::keeper
