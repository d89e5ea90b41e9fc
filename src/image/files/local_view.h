// What a source says about the local directories in which a process works. See local_directories.h.
#pragma once

#include <vector>

#include "image/files/file.h"
#include "image/neighbour_rank.h"

namespace ferry::image {

// A directory with all that is below it on its file system, or only some names in it.
struct LocalArea {
  File directory;
  std::vector<std::string> names;  // empty for a tree; one empty name stands for all names
};

struct ChangeTime {
  Duration time{};
  std::string path;
};

// A file that the process has used on a kind of file system that several hosts may see.
struct ServedFile {
  std::string path;
  File directory;  // the nearest above it that exists
  Duration directory_changed{};
  std::vector<ChangeTime> others;  // of the file, and of quiet files near a busy directory
};

struct LocalEntry {
  std::string name;
  std::uint32_t type = 0;  // S_IFMT of its mode; zero if the name is free
  Stamp stamp;
  std::optional<std::uint64_t> digest;
  std::string link_target;
};

struct ListedDirectory {
  std::string path;
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  bool is_whole = false;  // all other names are free
  std::vector<LocalEntry> entries;
};

struct LocalListing {
  std::vector<ListedDirectory> directories;
  // Sorted hashes of the paths that are left out: the move sees to them, or they do not matter.
  std::vector<std::uint64_t> exempt;
  bool is_complete = true;
};

// A neighbour that the process cannot be parted from.
struct LocalSharing {
  NeighbourRank neighbour;
  std::string path;  // that one of them has written, or works in
  File directory;    // the sharing goes on at a destination that sees this
};

struct LocalView {
  std::uint64_t origin = 0;  // tells the source from all other hosts
  std::vector<LocalArea> areas;
  std::vector<std::string> changed;  // as in notes.h, and its working directories
  std::vector<File> changed_rights;  // directories that it has not made
  std::vector<ServedFile> served;
  std::vector<LocalSharing> sharing;
  std::vector<LocalSharing> left_by_exited;  // files of neighbours that have exited
  std::vector<Bytes> planned_arrivals;       // of a dry run, each from encode_local_use()
  LocalListing listing;  // has directories only before the freeze, and only the first of them
};

}  // namespace ferry::image
