// The library's access to its GuestState. Like notes.h, all of this allocates nothing, takes no
// lock and leaves errno alone.
#pragma once

#include <fcntl.h>

#include "image/file_ids/guest_state.h"

namespace ferry::image {

// Null if its memory could not be mapped. The process cannot move then.
GuestState* guest_state();

// May change between any two instructions.
std::uint64_t move_count();

// The result is valid only if move_count() has not changed since the kernel returned `real`.
FileId to_virtual(FileId real);
FileTimes to_virtual(FileTimes times, FileId real, bool is_directory);

// Where a call found a file, as in fstatat. An empty name, or none, stands for the descriptor
// itself.
struct Location {
  int directory = AT_FDCWD;
  const char* name = nullptr;
  bool follows_link = true;
};

// Records a file, so that the next move keeps its id.
void record_seen(FileId virtual_id, mode_t mode, const Location& location);

bool is_revalidating();  // from a move until the entries that this host had cached have expired

// Drops the outdated names and attributes that this host may have cached for the path.
void revalidate_if_needed(int directory, const char* name);

// After an open: drops the outdated pages that this host may have cached of the file.
void drop_outdated_pages(int descriptor);

// Both of those, before the kernel or the loader opens a program or a library.
void refresh_program(const char* name);

// The same as revalidate_if_needed(), for the whole duration of a call that takes the path. A move
// may happen before the kernel looks the path up.
class FreshPath {
 public:
  FreshPath(int directory, const char* name);
  explicit FreshPath(const char* name) : FreshPath(AT_FDCWD, name) {}
  FreshPath(const FreshPath&) = delete;
  ~FreshPath();

 private:
  PendingPath* pending_ = nullptr;
};

// The process cannot move between these two calls.
void begin_tree_walk();
void end_tree_walk();

}  // namespace ferry::image
