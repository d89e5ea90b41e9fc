#include "image/files/static_output.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "base/kernel_time.h"
#include "image/files/local_listing.h"
#include "image/files/notes.h"
#include "image/files/own_directories.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// It bounds the agent's memory.
constexpr std::size_t entries_max = 1'000'000;

// Its trees, the directories that it has made, and the files that it has looked up.
Result<std::vector<LocalArea>> read_areas(const Fd& notes) {
  std::vector<LocalArea> areas;
  const Duration came = birth_of(path_to(notes.get()) + "/.").time;
  std::error_code error;
  std::filesystem::directory_iterator note(path_to(notes.get()), error);
  for (struct stat status{}; !error && note != decltype(note)(); note.increment(error)) {
    const std::string kind = note->path().extension();
    if (!kind.empty() && kind != tree_note_suffix && kind != name_note_suffix) continue;
    const std::filesystem::path path = read_link(note->path()).value_or("");
    if (!path.is_absolute() || lstat(path.c_str(), &status) != 0) continue;
    const bool is_users = status.st_uid == geteuid() && (status.st_mode & S_ISVTX) == 0;
    if (S_ISDIR(status.st_mode) && (kind == tree_note_suffix || (is_users && came != Duration() &&
                                                                 birth_of(path).time >= came))) {
      areas.push_back({file_from(path, status)});
    } else if (S_ISREG(status.st_mode) && is_users && kind == name_note_suffix &&
               lstat(path.parent_path().c_str(), &status) == 0) {
      areas.push_back({file_from(path.parent_path(), status), {path.filename()}});
    }
  }
  if (error) return fail("cannot list its directories: {}", error.message());
  return areas;
}

}  // namespace

Result<std::vector<File>> find_static_output(const Fd& notes) {
  std::vector<File> output;
  struct stat status{};
  if (fstatat(notes.get(), static_program_note, &status, AT_SYMLINK_NOFOLLOW) != 0) return output;
  const Duration started = to_duration(status.st_mtim);
  const std::vector<LocalArea> areas = FERRY_TRY(read_areas(notes));
  const LocalListing listing = FERRY_TRY(walk_areas(getpid(), areas, entries_max));
  if (!listing.is_complete)
    return fail("it has run a static program, and its directories have over {} files", entries_max);
  for (const ListedDirectory& directory : listing.directories) {
    for (const LocalEntry& entry : directory.entries) {
      const std::string path = std::filesystem::path(directory.path) / entry.name;
      if (S_ISREG(entry.type) && lstat(path.c_str(), &status) == 0 &&
          to_duration(status.st_ctim) >= started)
        output.push_back(file_from(path, status));
    }
  }
  return output;
}

}  // namespace ferry::image
