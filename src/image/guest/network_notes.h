// The part of notes.h that concerns network file systems. See files/notes.h for the tables.
#pragma once

#include <optional>

#include "base/time.h"
#include "image/guest/note_text.h"

namespace ferry::image {

// When a file on a network file system has been opened for writing.
void note_file_system(const Path& path, dev_t device);

// Another host may have changed the size since this one cached it. NFS asks again at each open,
// unless it is mounted with `nocto`, but FUSE does not.
void refresh_status(int descriptor, struct stat& status);

void note_network_write(const Path& path, bool was_empty);

// Forgets a removed file. A name that processes create and remove in turns, such as SQLite's
// journal, is a different file each time.
void forget_network_file(const Path& path);

// Fortran opens a file in the same way to read it and to append to it, so only the state of the
// file at its close tells the two apart.
struct FileAtOpen {
  ino_t inode = 0;  // zero if the descriptor is not watched
  off_t size = 0;
  Duration modified{};
};

// False if the descriptor's number is too high.
bool watch_for_change(int descriptor, const struct stat& status);

// Has a value if the descriptor is watched, and its file has changed or is about to.
std::optional<FileAtOpen> find_change(int descriptor, bool has_buffered_output);

}  // namespace ferry::image
