// How a rank shows which files it has made, so that they are not taken for stop files.
#pragma once

#include <cstdint>

namespace ferry::image::local {

// In `guest_mount`. It is a hash table of symbolic links, whose names are the slots. A link's time
// is when the rank last opened a file of that slot in a way that can create it.
constexpr const char* made_files_directory = "/var/local/ferry-guest/made";

// A note, which names the rank's first program that may have listed a directory in the kernel's
// own order. The table lacks the files of such a program.
constexpr const char* raw_lister_path = "/var/local/ferry-written/raw.lister";

// A link takes 1 KiB of the kernel's memory.
constexpr std::uint64_t made_file_slot(std::uint64_t inode) {
  return inode % 1021;
}

}  // namespace ferry::image::local
