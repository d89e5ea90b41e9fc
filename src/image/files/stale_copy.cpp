#include "image/files/stale_copy.h"

#include <fcntl.h>
#include <unistd.h>

#include <mutex>
#include <ranges>

#include "image/files/closed.h"
#include "image/files/sharers.h"
#include "image/files/staged_file.h"
#include "image/files/stale_name.h"

namespace ferry::image {
namespace {

Result<bool> is_there(const Directory& directory, const std::string& name, const LeftCopy& copy) {
  struct stat status{};
  if (fstatat(directory.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0)
    return stamp_of(status) == copy.stamp;
  if (errno == ENOENT || errno == EACCES) return false;
  return fail_errno("the destination cannot reach {}", copy.path);
}

// The number stands for the path and the stamp, so the name alone identifies the copy, even if a
// loss of power has cut it short.
std::string stale_name(const LeftCopy& copy) {
  constexpr std::size_t kept_bytes_max = 200;
  const auto& [inode, size, modified] = copy.stamp;
  const std::size_t number =
      note_hash(fmt::format("{} {} {} {}", inode, size, modified.count(), copy.path));
  return fmt::format("{}{:x}-{}", stale_prefix, number,
                     base_name(copy.path).substr(0, kept_bytes_max));
}

bool has_stale(const Directory& directory, const LeftCopy& copy) {
  struct stat status{};
  return fstatat(directory.get(), stale_name(copy).c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0;
}

std::string store_in(const std::string& directory) {
  return fmt::format("{}/{}{}", directory == "/" ? "" : directory, stale_prefix, geteuid());
}

// Zero if the kernel does not tell.
std::uint64_t mount_of(const std::string& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &status);
  return (status.stx_mask & STATX_MNT_ID) != 0 ? status.stx_mnt_id : 0;
}

// The user's private directory for stale copies. It has no descriptor if there can be none.
Directory open_store_in(const std::string& directory) {
  const std::string path = store_in(directory);
  mkdir(path.c_str(), S_IRWXU);
  Directory store{path, Fd(open(path.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC))};
  if (fstat(store.get(), &store.status) == 0 && store.status.st_uid == geteuid() &&
      (store.status.st_mode & ALLPERMS) == S_IRWXU)
    return store;
  return {};
}

// As near above the tree as possible. Otherwise the copies wait at its top, which nobody can
// remove.
Directory open_store(const LeftCopy& copy) {
  const std::uint64_t mount = mount_of(parent_of(copy.path));
  for (std::string above = copy.tree; mount != 0 && above.size() > 1;) {
    above = parent_of(above);
    if (mount_of(above) != mount) break;
    if (Directory store = open_store_in(above); store.descriptor) return store;
  }
  if (copy.tree.empty() || copy.tree == parent_of(copy.path)) return {};
  return open_store_in(copy.tree);
}

// A copy that has changed belongs to someone else now, and stays. The mutex keeps a returning
// process from putting its new copy there between the check and the rename.
Result<bool> rename_if_unchanged(const Directory& directory, const LeftCopy& copy,
                                 const Directory& store) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const std::string name = base_name(copy.path);
  if (!FERRY_TRY(is_there(directory, name, copy))) return false;
  for (const Directory* to : {&store, &directory}) {
    if (renameat(directory.get(), name.c_str(), to->get(), stale_name(copy).c_str()) == 0)
      return true;
  }
  return fail_errno("cannot rename the old copy of {}", copy.path);
}

void sync_names_in(const std::set<std::string>& directories) {
  for (const std::string& path : directories) {
    if (const auto directory = open_file(path, O_RDONLY | O_DIRECTORY)) fsync(directory->get());
  }
}

}  // namespace

bool is_stale_name(std::string_view name) {
  return name.starts_with(stale_prefix);
}

std::vector<Error> rename_left_copies(const std::vector<LeftCopy>& copies) {
  std::map<std::string, std::vector<LeftCopy>> by_directory;
  for (const LeftCopy& copy : copies) by_directory[parent_of(copy.path)].push_back(copy);
  std::vector<Error> failures;
  std::set<std::string> changed;
  for (const auto& [path, inside] : by_directory) {
    const Directory directory{path, Fd(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC))};
    if (!directory.descriptor) continue;
    const Directory store = open_store(inside.front());
    if (store.descriptor) changed.insert({store.path, parent_of(store.path)});
    changed.insert(path);
    for (const LeftCopy& copy : inside) {
      if (const auto renamed = rename_if_unchanged(directory, copy, store); !renamed)
        failures.push_back(renamed.error());
    }
  }
  // Sync only now, so that the file system's journal commits all renames at once.
  sync_names_in(changed);
  return failures;
}

void remove_left_directories(const std::vector<LeftCopy>& directories) {
  std::set<std::string> paths;
  for (const LeftCopy& each : directories) {
    struct stat status{};
    if (lstat(each.path.c_str(), &status) == 0 && status.st_ino == each.stamp.inode)
      paths.insert(each.path);
  }
  if (paths.empty()) return;
  const std::set<std::string> unused = without_paths_in_use(std::move(paths), Inode());
  std::set<std::string> changed;
  for (const std::string& path : std::views::reverse(unused)) {
    if (rmdir(path.c_str()) == 0) changed.insert(parent_of(path));
  }
  sync_names_in(changed);
}

std::string stale_path(const LeftCopy& copy) {
  return copy.path.substr(0, copy.path.rfind('/') + 1) + stale_name(copy);
}

Result<std::unique_ptr<StaleCopy>> StaleCopy::find(DirectoryTree& tree, const LeftCopy& copy) {
  Result<DirectoryPtr> opened = tree.open(parent_of(copy.path));
  if (opened || !means_removed(opened.error().error_number)) {
    const DirectoryPtr directory = FERRY_TRY(std::move(opened));
    if (FERRY_TRY(is_there(*directory, base_name(copy.path), copy)) || has_stale(*directory, copy))
      return std::make_unique<StaleCopy>(directory, copy);
  }
  for (std::string above = parent_of(copy.path); above.size() > 1;) {
    above = parent_of(above);
    const DirectoryPtr store = tree.open(store_in(above)).value_or(nullptr);
    if (store && store->trusted && has_stale(*store, copy))
      return std::make_unique<StaleCopy>(store, copy);
  }
  return nullptr;
}

StaleCopy::~StaleCopy() {
  if (!renamed_) return;
  rename_without_replacing(directory_->get(), stale_name(copy_), base_name(copy_.path));
}

Result<> StaleCopy::hide() {
  renamed_ = FERRY_TRY(rename_if_unchanged(*directory_, copy_, *directory_));
  return {};
}

// The directory has its own mode by now.
std::optional<LeftCopy> StaleCopy::remove() {
  renamed_ = false;
  remove_even_from_read_only(path_to(directory_->get()) + "/" + stale_name(copy_), 0);
  if (is_stale_name(base_name(directory_->path))) rmdir(directory_->path.c_str());
  return has_stale(*directory_, copy_) ? std::optional(copy_) : std::nullopt;
}

void remove_even_from_read_only(const std::string& path, int flags) {
  if (unlinkat(AT_FDCWD, path.c_str(), flags) == 0 || errno != EACCES) return;
  const std::string directory = parent_of(path);
  struct stat status{};
  if (stat(directory.c_str(), &status) != 0 ||
      chmod(directory.c_str(), status.st_mode | S_IRWXU) != 0)
    return;
  unlinkat(AT_FDCWD, path.c_str(), flags);
  chmod(directory.c_str(), status.st_mode);
}

}  // namespace ferry::image
