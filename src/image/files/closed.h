// Reading a process's notes: what it has written on this host's own disks, and may have closed.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "image/files/notes.h"

namespace ferry::image {

// Whether a look at a path that has failed with this error shows that nothing is there.
inline bool means_removed(int error_number) {
  return error_number == ENOENT || error_number == ENOTDIR;
}

// A process may make files without end. A sample is all the notes, or else enough of them to show
// which directories are crowded.
enum class NotesExtent : bool { sample, all };

Result<std::vector<std::filesystem::path>> list_notes(int pid,
                                                      NotesExtent extent = NotesExtent::all);

// Whether it has a note of a write. This is quick, however many it has.
bool has_written_locally(int pid);

struct NotedPaths {
  std::set<std::string> written;      // and still there
  std::set<std::string> directories;  // those of `written` that are
  std::set<std::string> unchanged;    // though opened for writing; none is in `written`
  std::set<std::string> cached;       // read in a cache, and maybe gone; none is in `written`
  Result<> all_readable;  // or why one of them, which counts as written, cannot be looked at
};

Result<NotedPaths> read_notes(int pid, NotesExtent extent);

// Of a process that has ended, from that directory. The host looks the paths up as its own.
Result<NotedPaths> read_held_notes(const std::string& notes);

// A sample of the paths at, below or above one of `wanted`, which includes each of those that has
// a note. Its other paths are left alone: they may be on a file system that hangs.
NotedPaths read_notes_of(int pid, const std::set<std::string>& wanted);

// Removes the paths in the fullest directories until few enough are left, and returns those
// directories.
std::vector<std::string> take_crowded_directories(std::set<std::string>& paths);

}  // namespace ferry::image
