#pragma once

#include <string_view>

namespace ferry::image {

// For the notes of files/notes.h. The kernel shows only the inode of an inotify watch, so the path
// that was watched gets a note.
constexpr std::string_view watch_note_suffix = ".watched";

}  // namespace ferry::image
