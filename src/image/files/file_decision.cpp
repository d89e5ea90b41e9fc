#include "image/files/file_decision.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <set>

#include "image/files/closed.h"
#include "image/files/notes.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// Always false for a file that the process has written.
bool has_equal_size(const File& file, const DirectoryEntry& here) {
  return S_ISREG(here.status.st_mode) && !file.written &&
         stamp_of(here.status).size == file.stamp.size;
}

Result<bool> has_equal_contents(const File& file, const DirectoryEntry& here) {
  if (file.link) return read_link(here) == file.link->target;
  if (!has_equal_size(file, here)) return false;
  // The source reads such a file only in the freeze, so the copy is unverified until then.
  if (file.networked && !file.digest && file.stamp.size <= digested_bytes_max) return false;
  File copy{.stamp = stamp_of(here.status)};
  if (file.digest) copy.digest = FERRY_TRY(file_digest(path_to(here.descriptor.get())));
  return is_equal_copy(file, copy);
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

bool will_be_created(const std::string& directory, const FileList& list) {
  const auto inside = [&](const File& file) { return is_at_or_below(file.path, directory); };
  return std::ranges::any_of(list.own_directories, inside, &OwnDirectory::file) ||
         std::ranges::any_of(
             list.files,
             [&](auto& file) { return file.kind == FileKind::named && inside(file); }) ||
         std::ranges::any_of(list.held_directories,
                             [&](auto& held) { return held.working && inside(held.file); });
}

Result<DirectoryPtr> place_to_create(const File& file, DirectoryTree& tree) {
  DirectoryPtr directory = FERRY_TRY(tree.writable_ancestor(file.path));
  if (!file.networked || !is_networked(directory->get())) return directory;
  return fail_transient("the destination does not see {} on the shared file system yet", file.path);
}

Result<> check_not_listing(const HeldDirectory& held) {
  if (!held.listing) return {};
  return fail_transient("it is listing {}, which is another directory at the destination",
                        held.file.path);
}

Result<FileDecision> decide_on_other_file(const File& file, const FileList& list,
                                          const DirectoryEntry& here) {
  if (FERRY_TRY(has_equal_contents(file, here))) return FileDecision::equal_copy;
  if (std::ranges::count(list.left_copies, LeftCopy{file.path, stamp_of(here.status)}) > 0) {
    const bool is_unchanged = !file.digest && has_equal_size(file, here) &&
                              stamp_of(here.status).modified == file.stamp.modified;
    return is_unchanged ? FileDecision::equal_copy : FileDecision::left_copy;
  }
  if (has_equal_size(file, here) && !file.digest) return FileDecision::unverified_copy;
  return different_file(file);
}

std::set<std::filesystem::path> shared_parents(const FileList& list) {
  std::set<std::filesystem::path> shared;
  for (const File& directory : list.parents) {
    if (is_seen_here(directory, list)) shared.insert(directory.path);
  }
  return shared;
}

// Whether the directory was in one that both hosts see, and so has been removed for both since the
// source has looked.
bool has_just_gone(const File& directory, const FileList& list) {
  if (list.boot_id != boot_id()) return false;
  std::string above = parent_of(directory.path);
  struct stat here{};
  while (stat(above.c_str(), &here) != 0 && above.size() > 1) above = parent_of(above);
  const auto is_that = [&](const std::string& path, std::uint64_t device, std::uint64_t inode) {
    return path == above && device == directory.device && Inode{device, inode} == inode_of(here);
  };
  const auto is_area = [&](const LocalArea& area) {
    return is_that(area.directory.path, area.directory.device, area.directory.stamp.inode);
  };
  const auto is_listed = [&](const ListedDirectory& listed) {
    return is_that(listed.path, listed.device, listed.inode);
  };
  return std::ranges::any_of(list.local.areas, is_area) ||
         std::ranges::any_of(list.local.listing.directories, is_listed);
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
bool is_same_file(const File& file, const FileList& list, int descriptor, const struct stat& here) {
  if (here.st_ino != file.stamp.inode) return false;
  if (list.boot_id == boot_id() && here.st_dev == file.device) return true;
  return file.networked || is_networked(descriptor);
}

bool is_seen_here(const File& directory, const FileList& list) {
  struct stat here{};
  const Fd found(open(directory.path.c_str(), O_PATH | O_CLOEXEC));
  if (!found) return errno == ENOENT && has_just_gone(directory, list);
  return fstat(found.get(), &here) == 0 && is_same_file(directory, list, found.get(), here);
}

std::vector<PathOwner> owners_of(const FileList& list) {
  std::set<std::string_view> paths;
  for (const HeldDirectory& held : list.held_directories)
    add_with_directories(held.file.path, paths);
  for (const OwnDirectory& directory : list.own_directories)
    add_with_directories(directory.file.path, paths);
  for (const File& file : list.files) {
    if (file.kind == FileKind::named) add_with_directories(file.path, paths);
  }
  std::vector<PathOwner> owners;
  for (struct stat status{}; const std::string_view each : paths) {
    const std::string path(each);
    if (stat(path.c_str(), &status) == 0 && status.st_uid != 0 && status.st_uid != geteuid())
      owners.push_back({path, status.st_uid});
  }
  return owners;
}

std::set<std::string> written_paths_in(const FileList& list) {
  std::set<std::string> paths;
  for (const File& file : list.files) {
    if (file.kind == FileKind::named && file.written && !file.networked) paths.insert(file.path);
  }
  for (const OwnDirectory& directory : list.own_directories) paths.insert(directory.file.path);
  for (const Link& link : list.links) paths.insert(link.path);
  return paths;
}

Result<std::vector<File>> describe_directories(const FileList& list) {
  std::set<std::string_view> paths;
  std::set<std::string_view> own;
  for (const OwnDirectory& directory : list.own_directories) {
    add_with_directories(directory.file.path, paths);
    if (directory.made) own.insert(directory.file.path);
  }
  for (const auto& [file, working, listing] : list.held_directories) {
    if (!file.networked) add_with_directories(file.path, paths);
  }
  for (const File& file : list.files) {
    if (file.kind == FileKind::named && !file.networked && !file.executed)
      add_with_directories(std::string_view(file.path).substr(0, file.path.rfind('/')), paths);
  }
  std::vector<File> directories;
  for (struct stat status{}; const std::string_view each : paths) {
    const std::string path(each);
    if (is_at_or_below(path, scratch_mount) || stat(path.c_str(), &status) != 0) continue;
    File& directory = directories.emplace_back(file_from(path, status));
    directory.written = own.contains(path);
    FERRY_TRY(add_details(directory, path, status));
  }
  return directories;
}

FileList without_shared_directories(FileList list) {
  const std::set<std::filesystem::path> shared = shared_parents(list);
  const auto is_shared = [&](const auto& item) {
    return shared.contains(std::filesystem::path(item.path).parent_path());
  };
  std::erase_if(list.files, [&](const File& file) { return file.written && is_shared(file); });
  std::erase_if(list.links, is_shared);
  return list;
}

Result<> check_directories_and_links(const FileList& list, DirectoryTree& tree) {
  for (const OwnDirectory& directory : list.own_directories) {
    const Result<DirectoryPtr> here = tree.open(directory.file.path);
    const auto nearest =
        FERRY_TRY(is_missing(here) ? tree.writable_ancestor(directory.file.path) : here);
    FERRY_TRY(nearest->trusted);
  }
  for (const File& directory : list.crowded_directories) {
    if (is_seen_here(directory, list)) continue;
    return fail(
        "it has written more than {} files on its node's own disks, and the destination does not "
        "see those in {}; remove some, or use a shared file system",
        written_paths_max, directory.path);
  }
  const auto shared = list.links.empty() ? std::set<std::filesystem::path>() : shared_parents(list);
  for (const Link& link : std::views::reverse(list.links)) {
    if (shared.contains(parent_of(link.path))) continue;
    return fail(
        "it has made the hard link or named pipe {}, which the destination cannot see; remove it, "
        "or use a shared file system",
        link.path);
  }
  return {};
}

Result<> check_link_target(const File& link, const FileList& list, const AcceptedLosses& accepted) {
  const std::filesystem::path whole =
      parent_of(link.path) / std::filesystem::path(link.link->target);
  std::string target = whole.lexically_normal();
  if (target.ends_with('/')) target.pop_back();
  const auto leads_there = [&](const File& file) {
    return file.link && is_at_or_below(target, file.path);
  };
  if (!link.link->needs_target || access(whole.c_str(), F_OK) == 0 ||
      access(target.c_str(), F_OK) == 0 || is_at_or_below(target, scratch_mount) ||
      will_be_created(target, list) || std::ranges::any_of(list.files, leads_there))
    return {};
  return accepted.check(
      Loss::dangling_links,
      "its symbolic link {} leads to {}, which the destination lacks; copy that there", link.path,
      target);
}

Result<> check_held_directory(const HeldDirectory& held, const FileList& list,
                              const Directory& here) {
  if (held.working && faccessat(here.get(), ".", X_OK, 0) != 0)
    return fail_errno("the destination cannot enter {}", here.path);
  const bool is_same = is_same_file(held.file, list, here.get(), here.status);
  if (!is_same || !held.file.networked) FERRY_TRY(here.trusted);
  if (is_same) return {};
  return check_not_listing(held);
}

Result<> check_held_directories(const FileList& list, DirectoryTree& tree) {
  for (const HeldDirectory& held : list.held_directories) {
    const std::string& path = held.file.path;
    if (is_at_or_below(path, scratch_mount)) {
      FERRY_TRY(check_not_listing(held));
    } else if (const Result<DirectoryPtr> here = tree.open(path); !is_missing(here)) {
      const DirectoryPtr directory = FERRY_TRY(here);
      FERRY_TRY(check_held_directory(held, list, *directory));
    } else if (will_be_created(path, list)) {
      FERRY_TRY(place_to_create(held.file, tree));
      FERRY_TRY(check_not_listing(held));
    } else {
      return fail("it has the directory {} open, which the destination lacks", path);
    }
  }
  return {};
}

Result<Finding> decide_by_name(const File& file, const FileList& list, DirectoryTree& tree) {
  const std::string name = base_name(file.path);
  const Result<DirectoryPtr> directory = tree.open(parent_of(file.path));
  Result<DirectoryEntry> found =
      directory.and_then([&](auto& parent) { return open_entry(*parent, name); });
  if (is_missing(found)) return Finding{};
  DirectoryEntry here = FERRY_TRY(std::move(found));
  const struct stat named = here.status;
  if (!file.link) here = follow(std::move(here), **directory, name);
  // Another user's link could lead to a file with the right number, as in /sys.
  const bool is_same = is_same_file(file, list, here.descriptor.get(), here.status);
  if (!is_same || !file.networked || !is_networked((*directory)->get())) {
    FERRY_TRY((*directory)->trusted);
    FERRY_TRY(tree.check_owner(file.path, named));
  }
  if (is_same) return Finding{FileDecision::same_file, std::move(here)};
  const FileDecision decision = FERRY_TRY(decide_on_other_file(file, list, here));
  return Finding{decision, std::move(here)};
}

Result<Finding> decide(const File& file, const FileList& list, DirectoryTree& tree) {
  Finding finding = FERRY_TRY(decide_by_name(file, list, tree));
  if (!travels(finding.decision)) return finding;
  if (finding.decision == FileDecision::missing && file.executed)
    return fail("the destination lacks the program or library {}", file.path);
  if (file.obstacle) return tl::unexpected(*file.obstacle);
  FERRY_TRY(place_to_create(file, tree));
  return finding;
}

}  // namespace ferry::image
