// The hash tables of files/notes.h.
#pragma once

#include "image/guest/note_text.h"

namespace ferry::image {

void write_note(const NoteTable& table, const Path& path);

void remove_note(const NoteTable& table, const Path& path);

}  // namespace ferry::image
