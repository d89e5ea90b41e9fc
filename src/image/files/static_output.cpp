#include "image/files/static_output.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "base/kernel_time.h"
#include "image/files/local_listing.h"
#include "image/files/notes.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// It bounds the agent's memory.
constexpr std::size_t entries_max = 1'000'000;

Result<std::vector<LocalArea>> read_trees(const Fd& notes) {
  std::vector<LocalArea> trees;
  std::error_code error;
  std::filesystem::directory_iterator note(path_to(notes.get()), error);
  for (struct stat status{}; !error && note != decltype(note)(); note.increment(error)) {
    if (note->path().extension() != tree_note_suffix) continue;
    const std::string path = FERRY_TRY(read_link(note->path()));
    if (lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode))
      trees.push_back({file_from(path, status)});
  }
  if (error) return fail("cannot list its directories: {}", error.message());
  return trees;
}

}  // namespace

Result<std::vector<File>> find_static_output(const Fd& notes) {
  std::vector<File> output;
  struct stat status{};
  if (fstatat(notes.get(), static_program_note, &status, AT_SYMLINK_NOFOLLOW) != 0) return output;
  const Duration started = to_duration(status.st_mtim);
  const std::vector<LocalArea> trees = FERRY_TRY(read_trees(notes));
  const LocalListing listing = FERRY_TRY(walk_areas(getpid(), trees, entries_max));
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
