// Notes where the process works, for files/local_directories.h. Like notes.h, this allocates
// nothing, takes no lock and leaves errno alone.
#pragma once

#include "image/guest/note_text.h"

namespace ferry::image {

// Before any call that takes the name, and again after one that has created a file.
void note_lookup(int directory, const char* name);

// Before a call that runs a program or loads a library of that name.
void note_program(const char* name);

// After the process has listed that directory, or the descriptor itself if there is no name.
void note_listing(int directory, const char* name);

// Before glob, which lists the directory of the first wildcard.
void note_pattern(const char* pattern);

// After mkdir or an exclusive open. What is private too counts as temporary, as from mkstemp.
// `mode` is what the call has asked for, since a umask can make everything private.
void note_if_temporary(int directory, const char* name, mode_t mode);

// After the path has been removed or renamed.
void note_removal(const Path& path);

// Within a tree, the path's directory gets the mark.
void note_change(const Path& path);

}  // namespace ferry::image
