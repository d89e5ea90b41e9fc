// Without ferry, a program that has no TMPDIR would have made its temporary files in the host's own
// directory for them, and what it did not remove would still be there.
#pragma once

#include <cstdint>
#include <string>

namespace ferry::image {

// What becomes of the files in a scratch directory. The host's temporary directory is two levels
// up.
enum class Leftovers : std::uint8_t {
  remove,     // the process has never run here, or has moved on
  set_aside,  // they may be the only copy, so they go there together, as `ferry-left-...`
  publish,    // it has ended here: each goes there, or is set aside if the name is taken
};

// Removes the scratch directory, and the one above it if that is then empty. `temporary`
// is the process's copy of the temporary directory, if it has one.
void clear_scratch_directory(const std::string& directory, Leftovers fate,
                             const std::string& temporary = "");

}  // namespace ferry::image
