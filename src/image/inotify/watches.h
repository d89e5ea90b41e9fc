// The watches of an inotify descriptor: finding their paths, and making them again.
#pragma once

#include <set>
#include <vector>

#include "base/fd.h"

namespace ferry::image {

struct FileWatch {
  std::int32_t number = 0;
  std::uint32_t mask = 0;
  std::uint64_t device = 0;  // as the kernel writes it in fdinfo
  std::uint64_t inode = 0;
  std::string path;
};
using FileWatches = std::vector<FileWatch>;

// In the order of their numbers, and without paths.
FileWatches parse_watches(std::string_view fdinfo);

// Fills in the paths, as the process sees them. The kernel confirms each. Returns whether that
// took a search of directories.
Result<bool> find_watched_paths(int pid, const std::set<std::string>& likely, FileWatches& watches);

// A new descriptor whose watches have the same numbers. They report changes, but not yet that a
// file is opened or read, as ferry itself does in a move.
Result<Fd> watch_for_changes(int pid, const FileWatches& watches);

// Gives those watches their whole masks.
Result<> watch_for_all(int events, int pid, const FileWatches& watches);

}  // namespace ferry::image
