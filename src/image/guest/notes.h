// Keeps the notes of files/notes.h. These allocate nothing, take no lock and leave errno alone, so
// they are as safe in a signal handler or after vfork as the calls that they accompany.
#pragma once

#include "base/time.h"
#include "image/guest/locate.h"

namespace ferry::image {

void note_open(int descriptor);  // only if the file is on a local disk
void note_open_for_write(int descriptor, bool appends);

// For an open that allows writing but changes nothing itself. `before` is file_time() from before
// the open.
void note_open_for_update(int descriptor, Duration before);

// Before the descriptor is closed.
void note_close(int descriptor, bool has_buffered_output);

// Before the call. On a local disk the lock excludes only the ranks of this host, so it counts as a
// change.
void note_exclusive_lock(int descriptor);

// For a local file that it reads. If that is a neighbour's temporary file, more will follow.
void note_if_handed_over(const Path& path, mode_t mode);

// No later write gives a file an earlier time than this.
Duration file_time();

// `name` is relative to the descriptor `directory`, as in openat. Call these before the name is
// made: a move may come in between.
void note_name(int directory, const char* name);
void note_tree(int directory, const char* name);  // and all that is below it

// To take such a note back after the call has failed, if there was none before.
bool has_note(int directory, const char* name);
void drop_note(int directory, const char* name);

// Before a call that changes the mode, owner or group of that directory.
void note_rights_of_directory(int descriptor);

// For a descriptor that the program was started with.
void note_inherited(int descriptor);

// Before a call that may change, replace or remove a file of that name.
void note_original(int directory, const char* name, bool follows_link);

// After it has been removed or renamed.
void forget_name(int directory, const char* name);

// Around an open with O_TMPFILE. See files/exclusive_mark.h.
class OpeningNote {
 public:
  OpeningNote();
  OpeningNote(const OpeningNote&) = delete;
  ~OpeningNote();

 private:
  ShortPath note_;
};

// Does note_original() and forget_name() around a call that removes or renames the name.
class NotedRemoval {
 public:
  NotedRemoval(int directory, const char* name);
  void succeeded() const;
  void failed() const;

 private:
  Path path_;
  Storage storage_ = Storage::none;
  bool has_marked_original_ = false;
};

}  // namespace ferry::image
