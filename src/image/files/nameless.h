// Files that have no name at the source: unlinked ones, those from O_TMPFILE, and memfds.
#pragma once

#include <fcntl.h>

#include "image/files/file_decision.h"

namespace ferry::image {

// At the source: the needs that follow from the file system that `path` is on.
NamelessNeeds nameless_needs_at(const std::string& path);

// Chooses where to create an unlinked file: in its own directory or the nearest one above, if that
// is suitable, or else in /var/tmp, /tmp or the scratch directory. There, linkat() cannot give a
// name to a file from O_TMPFILE. That counts as a loss.
Result<DirectoryPtr> choose_nameless_directory(const File& file, const FileList& list,
                                               DirectoryTree& tree, const std::string& scratch_path,
                                               const AcceptedLosses& accepted);

inline bool is_from_tmpfile(int flags) {
  return (flags & O_TMPFILE) == O_TMPFILE;
}

// Whether linkat() could give the unlinked file a name.
bool is_linkable(const File& file);

struct NamelessFile {
  DirectoryEntry entry;
  Fd first_opened;  // with NamelessNeeds::flags, if it has any
};

// Whether a descriptor with these flags can be NamelessFile::first_opened.
bool is_opened_first(const File& file, int flags);
int first_flags_of(const File& file);

// An empty file of the right size. Without a directory it is a memfd.
Result<NamelessFile> create_nameless(const File& file, const Directory* directory);

// Takes the place of the one at `path`. The parent keeps its time of modification.
Result<DirectoryEntry> create_removed_directory(const Fd& parent, const std::string& path);

}  // namespace ferry::image
