#include "image/files/nameless.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <mutex>

#include "base/bytes.h"
#include "base/random.h"
#include "image/files/notes.h"

namespace ferry::image {
namespace {

constexpr std::uint64_t spare_bytes_max = 1024 * mebibyte;
constexpr int unchangeable_flags = O_ACCMODE | O_SYNC | O_NOFOLLOW | O_PATH;

std::string memfd_name(std::string_view path) {
  if (path.starts_with("/memfd:")) path.remove_prefix(path.find(':') + 1);
  return std::string(path.substr(0, std::min<std::size_t>(path.rfind(" (deleted)"), 200)));
}

Fd open_nameless(const Directory& directory, int flags = O_RDWR) {
  return Fd(openat(directory.get(), ".", O_TMPFILE | O_CLOEXEC | flags, S_IRUSR | S_IWUSR));
}

std::string passing_name() {
  return fmt::format(".ferry-{:016x}", random_number());
}

// O_NOFOLLOW bars the way through /proc, so the file has a name for a moment. Like the one at the
// source, it can never get another.
Result<NamelessFile> create_deleted(const Directory& directory, int flags) {
  const std::string name = passing_name();
  NamelessFile created;
  created.entry.descriptor.reset(openat(directory.get(), name.c_str(),
                                        O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!created.entry.descriptor) return fail_errno("cannot make a file in {}", directory.path);
  created.first_opened.reset(openat(directory.get(), name.c_str(), flags | O_CLOEXEC));
  if (unlinkat(directory.get(), name.c_str(), 0) == 0 && created.first_opened) return created;
  return fail_errno("cannot make a deleted file in {}", directory.path);
}

Result<> check_suits(const Directory& directory, const File& file, const FileList& list) {
  std::uint64_t bytes_needed = file.nameless.spare_bytes;
  for (const File& other : list.files) {
    if (is_nameless_in_directory(other) && other.device == file.device)
      bytes_needed += other.usage.bytes;
  }
  struct statfs disk{};
  if (fstatfs(directory.get(), &disk) != 0 || disk.f_type == HUGETLBFS_MAGIC ||
      !open_nameless(directory))
    return fail("{} cannot hold nameless files", directory.path);
  if (file.nameless.executable && (disk.f_flags & ST_NOEXEC) != 0)
    return fail("{} is mounted noexec", directory.path);
  const std::uint64_t room = disk.f_bavail * disk.f_frsize;
  if (disk.f_blocks == 0 || room >= bytes_needed) return {};
  return fail("{} has room for {} bytes and not {}", directory.path, room, bytes_needed);
}

// The scratch directory is the last resort, since it is in memory and the file may grow.
Result<DirectoryPtr> choose_substitute(const File& file, const FileList& list, DirectoryTree& tree,
                                       const std::string& scratch_path) {
  for (const char* path : {"/var/tmp", "/tmp"}) {
    Result<DirectoryPtr> directory = tree.open(path);
    if (directory && check_suits(**directory, file, list)) return directory;
  }
  return tree.open(scratch_path);
}

}  // namespace

// The kernel names a file that has never had a name after its inode.
bool is_linkable(const File& file) {
  return file.nameless.may_get_a_name &&
         file.path.ends_with(fmt::format("/#{} (deleted)", file.stamp.inode));
}

NamelessNeeds nameless_needs_at(const std::string& path) {
  struct statfs disk{};
  if (statfs(path.c_str(), &disk) != 0) return {spare_bytes_max, true};
  return {std::min<std::uint64_t>(spare_bytes_max, disk.f_bavail * disk.f_frsize / 2),
          (disk.f_flags & ST_NOEXEC) == 0};
}

Result<DirectoryPtr> choose_nameless_directory(const File& file, const FileList& list,
                                               DirectoryTree& tree, const std::string& scratch_path,
                                               const AcceptedLosses& accepted) {
  if (file.path.starts_with(scratch_mount)) return tree.open(scratch_path);
  Result<DirectoryPtr> own = tree.writable_ancestor(file.path);
  const Result<> suits = own.and_then([&](auto& found) { return check_suits(*found, file, list); });
  if (suits) return own;
  if (is_linkable(file)) {
    FERRY_TRY(
        accepted.check(Loss::nameless_files,
                       "it has a file from O_TMPFILE that would go to another directory, where "
                       "linkat cannot name it, because at the destination {}",
                       suits.error().message));
  }
  return choose_substitute(file, list, tree, scratch_path);
}

bool is_opened_first(const File& file, int flags) {
  return ((flags ^ file.nameless.flags) & (unchangeable_flags | O_TMPFILE)) == 0;
}

int first_flags_of(const File& file) {
  return file.nameless.flags != 0 ? file.nameless.flags & unchangeable_flags : O_RDWR;
}

Result<NamelessFile> create_nameless(const File& file, const Directory* directory) {
  const int flags = first_flags_of(file);
  NamelessFile created;
  DirectoryEntry& entry = created.entry;
  Fd& made = entry.descriptor;
  if (directory != nullptr)
    made = open_nameless(*directory, (is_from_tmpfile(file.nameless.flags) ? flags : O_RDWR) |
                                         (is_linkable(file) ? 0 : O_EXCL));
  if (made && is_from_tmpfile(file.nameless.flags)) {
    created.first_opened = std::move(made);
    made = FERRY_TRY(open_file(path_to(created.first_opened.get()), O_RDWR));
  } else if (made && file.nameless.flags != 0 && !is_linkable(file)) {
    created = FERRY_TRY(create_deleted(*directory, flags));
  }
  if (directory == nullptr)
    made.reset(memfd_create(memfd_name(file.path).c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!made || ftruncate(made.get(), static_cast<off_t>(file.stamp.size)) != 0 ||
      fstat(made.get(), &entry.status) != 0) {
    return fail_errno("cannot store {}", file.path);
  }
  return created;
}

Result<DirectoryEntry> create_removed_directory(const Fd& parent, const std::string& path) {
  static std::mutex mutex;  // or one rank would put back the time that another has set
  const std::scoped_lock lock(mutex);
  const std::string name = passing_name();
  struct stat before{};
  if (fstat(parent.get(), &before) != 0 || mkdirat(parent.get(), name.c_str(), S_IRWXU) != 0)
    return fail_errno("the destination cannot make its working directory {}", path);
  DirectoryEntry made{
      Fd(openat(parent.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_DIRECTORY | O_CLOEXEC))};
  if (unlinkat(parent.get(), name.c_str(), AT_REMOVEDIR) != 0 ||
      fstat(made.descriptor.get(), &made.status) != 0)
    return fail_errno("the destination cannot remove its working directory {}", path);
  const std::array times{timespec{.tv_nsec = UTIME_OMIT}, before.st_mtim};
  utimensat(parent.get(), ".", times.data(), 0);
  return made;
}

}  // namespace ferry::image
