#include "image/files/file_decision.h"

#include <fcntl.h>
#include <unistd.h>

#include <set>

#include "image/files/names.h"
#include "image/place_reader.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// Always false for a file that the process has written.
bool has_equal_size(const File& file, const DirectoryEntry& here) {
  return S_ISREG(here.status.st_mode) && !file.written &&
         stamp_of(here.status).size == file.stamp.size;
}

// The destination may have a symbolic link where the source has the file itself.
DirectoryEntry follow(DirectoryEntry link, const Directory& directory, const std::string& name) {
  if (!S_ISLNK(link.status.st_mode)) return link;
  DirectoryEntry target{Fd(openat(directory.get(), name.c_str(), O_PATH | O_CLOEXEC))};
  if (!target.descriptor || fstat(target.descriptor.get(), &target.status) != 0) return link;
  return target;
}

// Stops at the first directory that is already listed, because its parents are listed too.
void add_with_directories(std::string_view path, std::set<std::string_view>& paths) {
  while (path.starts_with('/') && paths.insert(path).second) path = path.substr(0, path.rfind('/'));
}

// The source reads a small file of a file server only in the freeze.
Result<FileDecision> decide_on_other_file(const File& file, const DirectoryEntry& here) {
  if (!has_equal_size(file, here)) return different_file(file);
  if (file.digest) {
    if (FERRY_TRY(file_digest(path_to(here.descriptor.get()))) != *file.digest)
      return different_file(file);
    return FileDecision::equal_copy;
  }
  const bool counts_as_equal = file.networked && file.stamp.size > digested_bytes_max &&
                               file.stamp.modified == stamp_of(here.status).modified;
  return counts_as_equal ? FileDecision::equal_copy : FileDecision::unverified_copy;
}

tl::unexpected<Error> missing_file(const File& file) {
  if (file.executed) return fail("the destination lacks the program or library {}", file.path);
  if (file.networked)
    return fail_transient("the destination does not see {} on the shared file system yet",
                          file.path);
  return fail(
      "it has {} open or mapped, which the destination lacks and which is not among the user's "
      "local files; copy it there",
      file.path);
}

}  // namespace

tl::unexpected<Error> different_file(const File& file) {
  if (file.executed)
    return fail("the program or library {} is different at the destination", file.path);
  return fail("the destination has a different file at {}, which ferry will not overwrite",
              file.path);
}

// Machines that were made from one disk image have equal inode numbers on their local file systems.
// So an equal number alone proves nothing.
bool is_same_file(const File& file, const std::string& source_boot_id, int descriptor,
                  const struct stat& here) {
  if (here.st_ino != file.stamp.inode) return false;
  if (source_boot_id == boot_id() && here.st_dev == file.device) return true;
  return file.networked || is_networked(descriptor);
}

bool is_seen_here(const File& directory, const std::string& source_boot_id) {
  struct stat here{};
  const Fd found(open(directory.path.c_str(), O_PATH | O_CLOEXEC));
  return found && fstat(found.get(), &here) == 0 &&
         is_same_file(directory, source_boot_id, found.get(), here);
}

std::vector<PathOwner> owners_of(int pid, const FileList& list) {
  std::set<std::string_view> paths;
  for (const HeldDirectory& held : list.held_directories)
    add_with_directories(held.file.path, paths);
  for (const File& file : list.files) {
    if (file.kind == FileKind::named) add_with_directories(file.path, paths);
  }
  std::vector<PathOwner> owners;
  const Result<PlaceReader> reader = PlaceReader::open(pid);
  for (const std::string_view path : paths) {
    const uid_t owner = reader ? reader->owner_of(place_of(path)).value_or(0) : 0;
    if (owner != 0 && owner != geteuid()) owners.push_back({std::string(path), owner});
  }
  return owners;
}

Result<> check_not_listing(const HeldDirectory& held) {
  if (!held.listing) return {};
  return fail_transient("it is listing {}, which is another directory at the destination",
                        held.file.path);
}

Result<DirectoryPtr> open_held_directory(const HeldDirectory& held, const FileList& list,
                                         DirectoryTree& tree) {
  Result<DirectoryPtr> found = tree.open(held.file.path);
  if (is_missing(found))
    return fail("it has the directory {} open, which the destination lacks", held.file.path);
  DirectoryPtr here = FERRY_TRY(std::move(found));
  if (held.working && faccessat(here->get(), ".", X_OK, 0) != 0)
    return fail_errno("the destination cannot enter {}", here->path);
  const bool is_same = is_same_file(held.file, list.boot_id, here->get(), here->status);
  if (!is_same || !held.file.networked) FERRY_TRY(here->trusted);
  if (!is_same) FERRY_TRY(check_not_listing(held));
  return here;
}

Result<FileFinding> decide(const File& file, const FileList& list, DirectoryTree& tree) {
  if (is_unlinked(file.path)) return with_another_name(file.path);
  const std::string name = last_name_of(file.path);
  const Result<DirectoryPtr> directory = tree.open(parent_of(file.path));
  Result<DirectoryEntry> found =
      directory.and_then([&](auto& parent) { return open_entry(*parent, name); });
  if (is_missing(found)) return missing_file(file);
  DirectoryEntry here = FERRY_TRY(std::move(found));
  const struct stat named = here.status;
  here = follow(std::move(here), **directory, name);
  // Another user's link could lead to a file with the right number, as in /sys.
  const bool is_same = is_same_file(file, list.boot_id, here.descriptor.get(), here.status);
  if (!is_same || !file.networked || !is_networked((*directory)->get())) {
    FERRY_TRY((*directory)->trusted);
    FERRY_TRY(tree.check_owner(file.path, named));
  }
  if (is_same) return FileFinding{FileDecision::same_file, std::move(here)};
  const FileDecision decision = FERRY_TRY(decide_on_other_file(file, here));
  return FileFinding{decision, std::move(here)};
}

}  // namespace ferry::image
