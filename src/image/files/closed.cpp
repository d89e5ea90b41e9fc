#include "image/files/closed.h"

#include <unistd.h>

#include <filesystem>

#include "image/files/notes.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

namespace fs = std::filesystem;

// The freeze looks at each, and the destination holds a descriptor for each that travels.
constexpr std::size_t written_paths_max = 4096;

// Programs remake these, and every node has its own under the same names.
bool is_cache(std::string_view path) {
  return path.find("/__pycache__") != path.npos || path.find("/.cache/") != path.npos;
}

void add_path(int pid, const std::string& path, std::set<std::string>& paths) {
  struct stat status{};
  if (!is_cache(path) && lstat(seen_by(pid, path).c_str(), &status) == 0) paths.insert(path);
}

void add_tree(int pid, const std::string& folder, std::set<std::string>& paths) {
  add_path(pid, folder, paths);
  const std::string source = seen_by(pid, folder);
  std::error_code error;
  fs::recursive_directory_iterator entry(source, error);
  for (; !error && entry != decltype(entry)() && paths.size() <= written_paths_max;
       entry.increment(error)) {
    add_path(pid, folder + entry->path().native().substr(source.size()), paths);
  }
}

}  // namespace

Result<std::set<std::string>> written_paths(int pid) {
  struct stat scratch{};
  stat(seen_by(pid, scratch_mount).c_str(), &scratch);
  if ((scratch.st_mode & notes_lost_mode) != 0)
    return fail("its TMPDIR was full when it wrote a file, so ferry cannot tell which must travel");
  std::set<std::string> paths;
  std::error_code error;
  fs::directory_iterator note(seen_by(pid, notes_folder), error);
  for (; !error && note != decltype(note)(); note.increment(error)) {
    const std::string path = read_link(note->path()).value_or("");
    if (path.empty()) continue;
    path.ends_with('/') ? add_tree(pid, path.substr(0, path.size() - 1), paths)
                        : add_path(pid, path, paths);
    if (paths.size() <= written_paths_max) continue;
    return fail(
        "it has written more than {} files on this node's own disks, such as {}; remove some, or "
        "use a shared file system",
        written_paths_max, path);
  }
  if (!error || error == std::errc::no_such_file_or_directory) return paths;
  return fail("cannot list the files that it has written: {}", error.message());
}

}  // namespace ferry::image
