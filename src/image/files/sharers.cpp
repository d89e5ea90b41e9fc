#include "image/files/sharers.h"

#include <unistd.h>

#include <map>

#include "image/files/closed.h"
#include "image/files/notes.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

using Paths = std::set<std::string>;
using Inode = std::pair<std::uint64_t, std::uint64_t>;  // with its device

std::optional<Inode> inode_at(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return std::nullopt;
  return Inode{status.st_dev, status.st_ino};
}

Paths open_for_writing(int pid) {
  Paths paths;
  for (const int number : list_proc(pid, "fd").value_or(std::vector<int>())) {
    const std::string link = proc_path(pid, fmt::format("fd/{}", number));
    struct stat status{};
    if (lstat(link.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0)
      paths.insert(read_link(link).value_or(""));
  }
  return paths;
}

}  // namespace

Result<> check_unshared(int pid, const std::vector<File>& files) {
  if (files.empty()) return {};
  std::map<std::string, Inode> ours;
  for (const File& file : files) ours[file.path] = {file.device, file.stamp.inode};
  // A keeper sees the same notes as its process.
  std::set notes_read{std::optional<Inode>(), inode_at(seen_by(pid, notes_folder))};
  for (const int other : FERRY_TRY(list_proc(getpid(), ".."))) {
    if (other == 0 || other == pid || other == getpid()) continue;
    Paths theirs = open_for_writing(other);
    if (notes_read.insert(inode_at(seen_by(other, notes_folder))).second)
      theirs.merge(written_paths(other).value_or(Paths()));
    for (const std::string& path : theirs) {
      if (!ours.contains(path) || inode_at(seen_by(other, path)) != ours[path]) continue;
      return fail(
          "the destination cannot see {}, and process {} here writes to it; put the file on a "
          "shared file system, or remove it if it is not needed",
          path, other);
    }
  }
  return {};
}

}  // namespace ferry::image
