#include "image/files/verdict.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "image/files/closed.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// Machines made from one disk image have the same inode numbers, but on local file systems.
bool is_same_file(const File& file, const FileList& list, const struct stat& here) {
  if (here.st_ino != file.stamp.inode) return false;
  if (list.boot_id == boot_id() && here.st_dev == file.device) return true;
  return file.networked || is_networked(file.path);
}

Result<bool> is_equal_copy(const File& file, const Stamp& here) {
  if (file.written || here.size != file.stamp.size) return false;
  if (!file.digest) return here.modified == file.stamp.modified;
  return FERRY_TRY(file_digest(file.path)) == *file.digest;
}

// Leaves out the folders that are listed already, and so all above those.
void add_with_folders(std::string_view path, std::set<std::string_view>& paths) {
  while (path.starts_with('/') && paths.insert(path).second) path = path.substr(0, path.rfind('/'));
}

Result<Verdict> if_room(const File& file, const FileList& list, Verdict verdict) {
  const std::string folder = FERRY_TRY(writable_ancestor(file.path, list));
  if (file.networked && is_networked(folder)) {
    return fail("the destination does not see {} on the shared file system yet", file.path);
  }
  std::error_code error;
  const std::uintmax_t room = std::filesystem::space(folder, error).available;
  if (room >= file.stamp.size) return verdict;
  return fail("{} needs {} bytes, and {} at the destination has room for {}", file.path,
              file.stamp.size, folder, room);
}

}  // namespace

bool is_seen_here(const File& folder, const FileList& list) {
  struct stat here{};
  return stat(folder.path.c_str(), &here) == 0 && is_same_file(folder, list, here);
}

std::vector<uid_t> owners_of(const std::vector<File>& files, const std::string& working_directory) {
  std::set<std::string_view> paths;
  add_with_folders(working_directory, paths);
  for (const File& file : files) {
    if (file.kind == FileKind::named) add_with_folders(file.path, paths);
  }
  std::set<uid_t> owners;
  for (struct stat status{}; const std::string_view path : paths) {
    if (stat(std::string(path).c_str(), &status) == 0) owners.insert(status.st_uid);
  }
  return {owners.begin(), owners.end()};
}

Result<> check_owner(const std::string& path, const FileList& list) {
  std::set<std::string_view> steps;
  add_with_folders(path, steps);
  for (struct stat status{}; const std::string_view step : steps) {
    if (lstat(std::string(step).c_str(), &status) != 0) continue;
    const uid_t owner = status.st_uid;
    if (owner == 0 || owner == geteuid() || std::ranges::count(list.owners, owner) > 0) continue;
    return fail("{} at the destination belongs to user {}, and at the source it does not", step,
                owner);
  }
  return {};
}

Result<std::string> writable_ancestor(const std::string& path, const FileList& list) {
  std::filesystem::path folder = std::filesystem::path(path).parent_path();
  while (folder.has_relative_path() && access(folder.c_str(), F_OK) != 0)
    folder = folder.parent_path();
  if (access(folder.c_str(), W_OK | X_OK) != 0) {
    return fail_errno("the destination lacks {}, and cannot make it in {}", path, folder.native());
  }
  FERRY_TRY(check_owner(folder, list));
  return folder.native();
}

FileList without_shared_folders(FileList list) {
  std::set<std::filesystem::path> shared;
  for (const File& folder : list.parents) {
    if (is_seen_here(folder, list)) shared.insert(folder.path);
  }
  const auto is_shared = [&](const auto& item) {
    return shared.contains(std::filesystem::path(item.path).parent_path());
  };
  std::erase_if(list.files, [&](const File& file) { return file.written && is_shared(file); });
  std::erase_if(list.links, is_shared);
  return list;
}

Result<> check_folders_and_links(const FileList& list) {
  for (const OwnFolder& folder : list.folders) {
    const std::string& path = folder.file.path;
    if (access(path.c_str(), F_OK) != 0) FERRY_TRY(writable_ancestor(path, list));
  }
  for (const File& folder : list.crowded_folders) {
    if (is_seen_here(folder, list)) continue;
    return fail(
        "it has written more than {} files on its node's own disks, and the destination does not "
        "see those in {}; remove some, or use a shared file system",
        written_paths_max, folder.path);
  }
  for (struct stat here{}; const Link& link : list.links) {
    if (lstat(link.path.c_str(), &here) == 0 && here.st_ino == link.inode) continue;
    return fail(
        "it has made the link or named pipe {}, which the destination cannot see; remove it, or "
        "use a shared file system",
        link.path);
  }
  return {};
}

Result<Verdict> judge(const File& file, const FileList& list) {
  struct stat here{};
  if (stat(file.path.c_str(), &here) != 0) {
    if (errno != ENOENT) return fail_errno("the destination cannot reach {}", file.path);
    if (file.executed) return fail("the destination lacks the program or library {}", file.path);
    return if_room(file, list, Verdict::missing);
  }
  if (is_same_file(file, list, here)) return Verdict::same_file;
  FERRY_TRY(check_owner(file.path, list));
  if (S_ISREG(here.st_mode) && FERRY_TRY(is_equal_copy(file, stamp_of(here))))
    return Verdict::equal_copy;
  if (std::ranges::count(list.left_copies, LeftCopy{file.path, stamp_of(here)}) > 0) {
    return if_room(file, list, Verdict::left_copy);
  }
  if (file.executed)
    return fail("the program or library {} is different at the destination", file.path);
  return fail("the destination has a different file at {}, which ferry will not overwrite",
              file.path);
}

}  // namespace ferry::image
