// A spare has filled no cache yet. So a file below `.cache` counts only by its name, and travels to
// a node that lacks it if the process has read it.
#pragma once

#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "image/files/notes.h"

namespace ferry::image {

// The process has read the note's target. That stays input, whoever else changes it.
constexpr std::string_view cached_note_suffix = ".cached";

// A data set in a cache would use up the notes. Once it has many, the process's further caches are
// directories like any other.
inline bool has_room_for_cache_notes() {
  constexpr std::size_t notes_max = note_count_max / 16;
  struct statfs notes{};
  return syscall(SYS_statfs, notes_directory, &notes) == 0 &&
         notes.f_files - notes.f_ffree < notes_max;
}

}  // namespace ferry::image
