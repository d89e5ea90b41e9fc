#include "image/files/own_folders.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <set>

#include "base/kernel_time.h"
#include "image/files/notes.h"
#include "image/files/sharers.h"
#include "image/files/stale_copy.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t left_folders_bytes_max = mebibyte / 8;

// An inode's number comes round again, and is the same on other hosts. With this time it does not.
// The time is zero if the file system does not keep it.
Birth birth_of(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME, &status) != 0)
    return {};
  if ((status.stx_mask & STATX_BTIME) == 0) return {status.stx_ino};
  return {status.stx_ino, to_duration(timespec{status.stx_btime.tv_sec, status.stx_btime.tv_nsec})};
}

bool is_here(const LeftFolder& folder) {
  return birth_of(folder.path) == folder.birth;
}

// Other ranks' stale copies go with the folder.
bool holds_only_outdated(const std::string& folder, const std::set<std::string>& outdated,
                         const FileList& list) {
  std::error_code error;
  fs::directory_iterator entry(folder, error);
  for (struct stat status{}; !error && entry != decltype(entry)(); entry.increment(error)) {
    const std::string& path = entry->path().native();
    if (outdated.contains(path) || is_stale_name(base_name(path))) continue;
    if (lstat(path.c_str(), &status) != 0) continue;
    const auto copy = std::ranges::find(list.left_copies, LeftCopy{path, stamp_of(status)});
    if (copy == list.left_copies.end() || !copy->written) return false;
  }
  return !error;
}

void remove_with_stale_copies(const std::string& folder) {
  std::error_code error;
  fs::directory_iterator entry(folder, error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    if (is_stale_name(base_name(entry->path()))) unlink(entry->path().c_str());
  }
  rmdir(folder.c_str());
}

bool is_private(const Metadata& directory) {
  return (directory.mode & (S_IXGRP | S_IXOTH)) == 0;
}

// Whether some user may pass `here` who may not pass the directory at the source.
Result<bool> shields_less(const Directory& here, const Metadata& source) {
  if ((~source.mode & (S_IXGRP | S_IXOTH)) == 0 && !source.has_access_acl()) return false;
  const Metadata present = FERRY_TRY(read_metadata(path_to(here.get()), here.status));
  if (present.has_access_acl() || source.has_access_acl()) return present != source;
  return present.group != source.group || (present.mode & ~source.mode & (S_IXGRP | S_IXOTH)) != 0;
}

}  // namespace

// The process's notes also name folders that it only tried to make, as `mkdir -p` does.
OwnFolder describe_folder(int pid, const std::string& path, const struct stat& status) {
  const Birth birth = birth_of(seen_by(pid, path));
  const Duration arrival = birth_of(seen_by(pid, scratch_mount)).time;
  return {.file = {.path = path, .stamp = stamp_of(status), .device = status.st_dev},
          .birth = birth,
          .made = arrival != Duration() && birth.time >= arrival};
}

// One that is here but not listed stays behind. That it is missing later will prove nothing.
std::vector<LeftFolder> review_left_folders(int pid, std::vector<LeftFolder> left,
                                            const std::vector<OwnFolder>& listed) {
  std::set<std::string_view> paths;
  for (const OwnFolder& folder : listed) paths.insert(folder.file.path);
  for (LeftFolder& folder : left) folder.removed = !paths.contains(folder.path);
  std::erase_if(left, [&](const LeftFolder& folder) {
    struct stat status{};
    return folder.removed &&
           (lstat(seen_by(pid, folder.path).c_str(), &status) == 0 || errno != ENOENT);
  });
  return left;
}

Result<std::set<std::string>> find_outdated_folders(const FileList& list, Inode own_scratch,
                                                    const AcceptedLosses& accepted) {
  std::map<std::string, bool> made;  // of those that it has removed
  for (const LeftFolder& folder : list.left_folders) {
    if (folder.removed && is_here(folder)) made[folder.path] = folder.made;
  }
  std::set<std::string> outdated;
  if (made.empty()) return outdated;
  const auto paths = std::views::keys(made);
  const auto unused = without_paths_in_use({paths.begin(), paths.end()}, own_scratch);
  for (const std::string& path : std::views::reverse(paths)) {
    if (made[path] && unused.contains(path) && holds_only_outdated(path, outdated, list)) {
      outdated.insert(path);
    } else {
      FERRY_TRY(
          accepted.check(Loss::removed_files,
                         "the destination still has the folder {}, which the rank has removed "
                         "and which is not the rank's alone there; remove that too",
                         path));
    }
  }
  return outdated;
}

Result<std::vector<File>> choose_directories_to_restore(const FileList& list, DirectoryTree& tree,
                                                        const MetadataPolicy& policy) {
  std::set<std::string> ours = tree.created_paths();
  for (const LeftFolder& folder : list.left_folders) {
    if (folder.made && !folder.removed && is_here(folder)) ours.insert(folder.path);
  }
  std::vector<File> chosen;
  std::set<std::string> exposed;  // more users can reach what is in these than at the source
  for (const File& directory : list.directories) {
    const Result<DirectoryPtr> here = tree.open(directory.path);
    const bool below_exposed = exposed.contains(parent_of(directory.path));
    if (here && !ours.contains(directory.path)) {
      if (is_private(metadata_of((*here)->status))) continue;
      if (below_exposed || FERRY_TRY(shields_less(**here, directory.metadata)))
        exposed.insert(directory.path);
    } else if (below_exposed && !is_private(directory.metadata)) {
      FERRY_TRY(policy.report(
          directory.written,
          fmt::format("{} has the mode {:o}, and would stay private at the destination, where more "
                      "users can enter the folders above it",
                      directory.path, directory.metadata.mode)));
    } else if (here || is_missing(here)) {
      chosen.push_back(directory);
    }
  }
  return chosen;
}

FolderLanding::FolderLanding(const FileList& list, std::set<std::string> outdated)
    : arriving_(list.folders), left_(list.left_folders), outdated_(std::move(outdated)) {
  std::erase_if(arriving_, [&](const OwnFolder& each) { return is_seen_here(each.file, list); });
}

FolderLanding::~FolderLanding() {
  for (const auto& [file, here] : restored_) {
    const mode_t mode = file.metadata.mode;
    if ((mode & S_IRWXU) != S_IRWXU) chmod(path_to(here->get()).c_str(), S_IRWXU);
  }
}

Result<> FolderLanding::restore(const std::vector<File>& directories, DirectoryTree& tree,
                                const MetadataPolicy& policy) {
  for (const File& file : directories) {
    DirectoryPtr here = FERRY_TRY(tree.open(file.path));
    const MetadataTarget target{path_to(here->get()), file.path, file.written};
    restored_.emplace_back(file, std::move(here));
    FERRY_TRY(apply_metadata(target, file.metadata, policy));
  }
  return {};
}

// A folder that has been filled since it was found stays.
void FolderLanding::remove_outdated() {
  std::erase_if(left_, [](const LeftFolder& folder) { return folder.removed && is_here(folder); });
  for (const std::string& folder : std::views::reverse(outdated_)) remove_with_stale_copies(folder);
}

Result<> FolderLanding::create(const Create& create_directory) {
  for (const OwnFolder& folder : arriving_) {
    unshared_.emplace_back(folder.file, FERRY_TRY(create_directory(folder.file.path)));
  }
  return {};
}

Result<> FolderLanding::check_names(const DirectoryTree& tree) const {
  for (const auto& [file, here] : unshared_) FERRY_TRY(tree.check_name(file.path, here->status));
  return {};
}

std::vector<LeftFolder> FolderLanding::finish() {
  remove_outdated();
  for (const auto& [file, here] : std::exchange(restored_, {}))
    set_times(path_to(here->get()) + "/", file.accessed, file.stamp.modified);
  std::set<std::pair<std::string, Birth>> known;
  for (const LeftFolder& folder : left_) known.emplace(folder.path, folder.birth);
  for (const auto& [file, birth, made] : arriving_) {
    if (!known.contains({file.path, birth})) left_.push_back({file.path, birth, made});
  }
  // The list goes into a message of bounded size. To forget a folder only leaves it standing.
  std::size_t bytes = 0;
  const auto oldest = std::ranges::find_if(std::views::reverse(left_), [&](const LeftFolder& each) {
    return (bytes += sizeof each + each.path.size()) > left_folders_bytes_max;
  });
  return {oldest.base(), left_.end()};
}

}  // namespace ferry::image
