// Keeps the notes of files/notes.h. These allocate nothing, take no lock and leave errno alone, so
// they are as safe in a signal handler or after vfork as the calls that they accompany.
#pragma once

#include "image/guest/locate.h"

namespace ferry::image {

// For a file on the host's own disks these leave only those of local_notes.h.
void note_use(int descriptor, const char* name);  // after any open; the name may be null
void note_open_for_write(int descriptor, int flags);

void note_raw_listing(int directory);  // before getdents; in unwrapped/raw_calls.cpp

// Before the descriptor is closed.
void note_close(int descriptor, bool has_buffered_output);

// After the name has been removed or renamed. It is relative to `directory`, as in openat.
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

}  // namespace ferry::image
