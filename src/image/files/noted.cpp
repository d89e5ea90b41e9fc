#include "image/files/noted.h"

#include <sys/stat.h>

#include "image/files/notes.h"

namespace ferry::image {

Result<FilePaths> list_notes(int pid) {
  const std::string directory = seen_by(pid, notes_directory);
  if (struct stat status{};
      stat(directory.c_str(), &status) == 0 && (status.st_mode & notes_lost_mode) != 0)
    return fail("ferry's notes of what it uses have overflowed ({} notes, or {} MiB of long paths)",
                note_count_max, note_pages_bytes_max / mebibyte);
  const Result<FilePaths> notes = list_directory(directory);
  return !notes && notes.error().error_number == ENOENT ? FilePaths() : notes;
}

std::set<std::string> noted_paths(int pid, std::initializer_list<std::string_view> suffixes) {
  std::set<std::string> paths;
  for (const auto& note : list_notes(pid).value_or(FilePaths())) {
    if (std::ranges::count(suffixes, note.extension().native()) == 0) continue;
    if (const Result<std::string> path = read_link(note)) paths.insert(*path);
  }
  return paths;
}

}  // namespace ferry::image
