// Without ferry, a program that has no TMPDIR would have made its temporary files in the host's own
// directory for them, and what it did not remove would still be there.
#pragma once

#include <filesystem>

namespace ferry::image {

// Removes the scratch directory, and the one above it if that is then empty. With `keep`, what is
// in it moves two levels up, to the host's temporary directory, and replaces nothing there. If a
// name is taken, the scratch directory goes there with what remains, as `ferry-left-...`.
void clear_scratch_directory(const std::filesystem::path& scratch, bool keep);

}  // namespace ferry::image
