#include "image/files/names.h"

#include <fcntl.h>

#include <filesystem>

#include "image/files/file.h"
#include "image/files/sharers.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr std::string_view deleted_mark = " (deleted)";
constexpr std::string_view semaphore_prefix = "/dev/shm/sem.";

bool was_on_file_server(int pid, std::filesystem::path path, dev_t device) {
  for (struct stat status{}; path.has_relative_path();) {
    path = path.parent_path();
    const std::string directory = seen_by(pid, path.native());
    if (stat(directory.c_str(), &status) == 0 && status.st_dev == device)
      return is_networked(directory);
  }
  return false;
}

// sem_open maps a new semaphore under a temporary name, links the real name, and removes the first.
std::optional<std::string> name_of_semaphore(int pid, dev_t device, ino_t inode) {
  for (const auto& entry : list_directory(seen_by(pid, "/dev/shm")).value_or(FilePaths())) {
    std::string path = "/dev/shm/" + entry.filename().native();
    if (path.starts_with(semaphore_prefix) &&
        inode_at(entry, AT_SYMLINK_NOFOLLOW) == Inode{device, inode})
      return path;
  }
  return std::nullopt;
}

}  // namespace

bool is_hidden_by_nfs(const std::string& path) {
  constexpr std::string_view prefix = ".nfs";
  constexpr std::size_t digits = 24;
  std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
  if (name.ends_with(deleted_mark)) name.remove_suffix(deleted_mark.size());
  return name.starts_with(prefix) && name.size() == prefix.size() + digits &&
         name.find_first_not_of("0123456789abcdef", prefix.size()) == name.npos;
}

bool is_unlinked(const std::string& path) {
  return path.ends_with(deleted_mark) || is_hidden_by_nfs(path);
}

tl::unexpected<Error> with_another_name(const std::string& path) {
  return fail("it has {} open, which now has another name", path);
}

std::string present_name(int pid, const std::string& path, dev_t device, ino_t inode) {
  if (!path.ends_with(deleted_mark)) return path;
  if (path.starts_with(semaphore_prefix))
    return name_of_semaphore(pid, device, inode).value_or(path);
  const std::string name = path.substr(0, path.size() - deleted_mark.size());
  return inode_at(seen_by(pid, name)) == Inode{device, inode} ? name : path;
}

Result<std::string> read_name(int pid, const std::string& link) {
  std::string path = FERRY_TRY(read_link(link));
  struct stat status{};
  if (!path.ends_with(deleted_mark) || stat(link.c_str(), &status) != 0) return path;
  return present_name(pid, path, status.st_dev, status.st_ino);
}

// A file that another machine has removed looks just like a file that it has renamed.
bool may_have_another_name(int pid, const std::string& path, dev_t device) {
  if (!is_hidden_by_nfs(path)) return was_on_file_server(pid, path, device);
  struct stat status{};
  return stat(seen_by(pid, path).c_str(), &status) == 0 && status.st_nlink > 1;
}

}  // namespace ferry::image
