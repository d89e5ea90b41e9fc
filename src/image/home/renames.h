// Finds what a group has renamed. Inode numbers do not outlast a move, so a file is known again by
// its contents and its time, and a directory by such a file.
#pragma once

#include "image/local/record.h"

namespace ferry::image::home {

struct Rename {
  std::string from;
  std::string to;  // was no name when the files left
};

// Directories come first. Each `from` is the path as it left the first node.
std::vector<Rename> find_renames(const local::FileStates& before, const local::FileStates& after);

// Where `path` is after the rename.
std::string renamed(const std::string& path, const Rename& rename);

}  // namespace ferry::image::home
