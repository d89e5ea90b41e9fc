// Opens the files of a tree's descriptors at the destination. A mapping keeps the open file that it
// was made from, with its locks, so such a file is opened for the mapping and kept for its
// descriptor.
#pragma once

#include <fcntl.h>

#include <map>
#include <set>

#include "image/descriptors/descriptor.h"
#include "image/files/file_restorer.h"

namespace ferry::image {

// These have had their effect when the file was first opened, but F_GETFL shows them.
constexpr int opening_flags = O_NOFOLLOW | O_TMPFILE;  // the second includes O_DIRECTORY
constexpr int lasting_flags =
    O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC | O_DSYNC | O_DIRECT | O_NOATIME | O_PATH;

class OpenFiles {
 public:
  using Id = std::pair<std::int32_t, std::int32_t>;  // the pid that the rank sees, and the number

  void add(std::int32_t pid, const std::vector<Descriptor>& descriptors);

  // For a descriptor that has an OpenFile. The result is a duplicate.
  Result<Fd> open_early(Id id, const FileRestorer& files);

  // Once for each descriptor that has an OpenFile.
  Result<Fd> take(Id id, const FileRestorer& files);

 private:
  struct Entry {
    FileIndex file = 0;
    int flags = 0;
    Fd opened;
  };

  std::map<Id, Entry> entries_;
  std::set<FileIndex> opened_for_update_;
};

}  // namespace ferry::image
