#include "image/files/own_directories.h"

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

constexpr std::size_t left_directories_bytes_max = mebibyte / 8;

bool is_here(const LeftDirectory& directory) {
  return birth_of(directory.path) == directory.birth;
}

bool is_directory(const std::string& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode);
}

// Other ranks' stale copies go with the directory.
bool holds_only_outdated(const std::string& directory, const std::set<std::string>& outdated,
                         const FileList& list) {
  std::error_code error;
  fs::directory_iterator entry(directory, error);
  for (struct stat status{}; !error && entry != decltype(entry)(); entry.increment(error)) {
    const std::string& path = entry->path().native();
    if (outdated.contains(path) || is_stale_name(base_name(path))) continue;
    if (lstat(path.c_str(), &status) != 0) continue;
    const auto copy = std::ranges::find(list.left_copies, LeftCopy{path, stamp_of(status)});
    if (copy == list.left_copies.end() || !copy->written) return false;
  }
  return !error;
}

void remove_with_stale_copies(const std::string& directory) {
  std::error_code error;
  fs::directory_iterator entry(directory, error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    if (is_stale_name(base_name(entry->path()))) remove_even_from_read_only(entry->path(), 0);
  }
  remove_even_from_read_only(directory, AT_REMOVEDIR);
}

bool is_private(const Metadata& directory) {
  return (directory.mode & (S_IXGRP | S_IXOTH)) == 0;
}

// Whether some user may enter `here` who may not enter the directory at the source.
Result<bool> shields_less(const Directory& here, const Metadata& source) {
  if ((~source.mode & (S_IXGRP | S_IXOTH)) == 0 && !source.has_access_acl()) return false;
  const Metadata present = FERRY_TRY(read_metadata(path_to(here.get()), here.status));
  if (present.has_access_acl() || source.has_access_acl()) return present != source;
  return present.group != source.group || (present.mode & ~source.mode & (S_IXGRP | S_IXOTH)) != 0;
}

std::string stays_private(const File& file) {
  return fmt::format(
      "{} has the mode {:o}, and would stay private at the destination, where more users can enter "
      "the directories above it",
      file.path, file.metadata.mode);
}

}  // namespace

Birth birth_of(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME, &status) != 0)
    return {};
  if ((status.stx_mask & STATX_BTIME) == 0) return {status.stx_ino};
  return {status.stx_ino, to_duration(timespec{status.stx_btime.tv_sec, status.stx_btime.tv_nsec})};
}

// The process's notes also name directories that it only tried to make, as `mkdir -p` does.
OwnDirectory describe_directory(int pid, const std::string& path, const struct stat& status) {
  const Birth birth = birth_of(seen_by(pid, path));
  struct stat stay{};
  stat(seen_by(pid, scratch_mount).c_str(), &stay);
  const Duration arrived_at = to_duration(stay.st_ctim);
  return {.file = {.path = path, .stamp = stamp_of(status), .device = status.st_dev},
          .birth = birth,
          .made = arrived_at != Duration() && birth.time >= arrived_at};
}

// By birth and not by path, since the process may have renamed the directory after its return.
void mark_made_during_earlier_stays(std::vector<OwnDirectory>& listed,
                                    const std::vector<LeftDirectory>& left) {
  std::set<Birth> made;
  for (const LeftDirectory& directory : left) {
    if (directory.made) made.insert(directory.birth);
  }
  for (OwnDirectory& directory : listed) directory.made |= made.contains(directory.birth);
}

// A directory that is here but not listed stays behind, so its absence on a later host proves
// nothing. A directory whose name a file has taken is removed. So is one that cannot be reached: if
// the process still had a note of it, the move would have been refused.
std::vector<LeftDirectory> review_left_directories(int pid, std::vector<LeftDirectory> left,
                                                   const std::vector<OwnDirectory>& listed) {
  std::set<std::string_view> paths;
  for (const OwnDirectory& directory : listed) paths.insert(directory.file.path);
  for (LeftDirectory& directory : left) directory.removed = !paths.contains(directory.path);
  std::erase_if(left, [&](const LeftDirectory& directory) {
    return directory.removed && is_directory(seen_by(pid, directory.path));
  });
  return left;
}

Result<std::set<std::string>> find_outdated_directories(const FileList& list, Inode own_scratch,
                                                        const AcceptedLosses& accepted) {
  std::map<std::string, bool> made;  // for the directories that the process has removed
  for (const LeftDirectory& directory : list.left_directories) {
    if (directory.removed && is_here(directory)) made[directory.path] = directory.made;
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
                         "the destination still has the directory {}, which the rank has removed "
                         "and which is not the rank's alone there; remove that too",
                         path));
    }
  }
  return outdated;
}

Result<std::vector<File>> choose_directories_to_restore(const FileList& list, DirectoryTree& tree,
                                                        const MetadataPolicy& policy,
                                                        std::set<std::string>& exposed) {
  std::set<std::string> ours = tree.created_paths();
  for (const LeftDirectory& directory : list.left_directories) {
    if (directory.made && !directory.removed && is_here(directory)) ours.insert(directory.path);
  }
  std::vector<File> chosen;
  for (const File& directory : list.directories) {
    const Result<DirectoryPtr> here = tree.open(directory.path);
    const bool below_exposed = exposed.contains(parent_of(directory.path));
    if (here && !ours.contains(directory.path)) {
      if (is_private(metadata_of((*here)->status))) continue;
      if (below_exposed || FERRY_TRY(shields_less(**here, directory.metadata)))
        exposed.insert(directory.path);
    } else if (below_exposed && !is_private(directory.metadata)) {
      FERRY_TRY(policy.report(directory.written, stays_private(directory)));
    } else if (here || is_missing(here)) {
      chosen.push_back(directory);
    }
  }
  return chosen;
}

Result<Metadata> shielded_metadata(const File& file, const std::set<std::string>& exposed,
                                   const MetadataPolicy& policy) {
  Metadata metadata = file.metadata;
  if (file.kind != FileKind::named || file.link || !exposed.contains(parent_of(file.path)) ||
      (metadata.mode & (S_IRWXG | S_IRWXO)) == 0)
    return metadata;
  FERRY_TRY(policy.report(file.written, stays_private(file)));
  metadata.mode &= ~(S_IRWXG | S_IRWXO);
  return metadata;
}

DirectoryRestorer::DirectoryRestorer(const FileList& list, std::set<std::string> outdated)
    : arriving_(list.own_directories),
      left_(list.left_directories),
      outdated_(std::move(outdated)) {
  std::erase_if(arriving_, [&](const OwnDirectory& each) { return is_seen_here(each.file, list); });
}

DirectoryRestorer::~DirectoryRestorer() {
  for (const auto& [file, here] : restored_) {
    const mode_t mode = file.metadata.mode;
    if ((mode & S_IRWXU) != S_IRWXU) chmod(path_to(here->get()).c_str(), S_IRWXU);
  }
}

Result<> DirectoryRestorer::restore(const std::vector<File>& directories, DirectoryTree& tree,
                                    const MetadataPolicy& policy) {
  for (const File& file : directories) {
    DirectoryPtr here = FERRY_TRY(tree.open(file.path));
    const MetadataTarget target{path_to(here->get()), file.path, file.written};
    restored_.emplace_back(file, std::move(here));
    FERRY_TRY(apply_metadata(target, file.metadata, policy));
  }
  return {};
}

Result<> DirectoryRestorer::remove_outdated() {
  std::erase_if(left_, [](const LeftDirectory& directory) {
    return directory.removed && is_here(directory);
  });
  for (const std::string& directory : std::views::reverse(outdated_)) {
    remove_with_stale_copies(directory);
    if (is_directory(directory))
      return fail_transient("the destination cannot remove {}, which the rank has removed",
                            directory);
  }
  return {};
}

Result<> DirectoryRestorer::create(const Create& create_directory) {
  for (const OwnDirectory& directory : arriving_) {
    unshared_.emplace_back(directory.file, FERRY_TRY(create_directory(directory.file.path)));
  }
  return {};
}

Result<> DirectoryRestorer::check_names(const DirectoryTree& tree) const {
  for (const auto& [file, here] : unshared_) FERRY_TRY(tree.check_name(file.path, here->status));
  return {};
}

std::vector<LeftDirectory> DirectoryRestorer::finish() {
  for (const auto& [file, here] : std::exchange(restored_, {}))
    set_times(path_to(here->get()) + "/", file.accessed, file.stamp.modified);
  std::set<std::pair<std::string, Birth>> known;
  for (const LeftDirectory& directory : left_) known.emplace(directory.path, directory.birth);
  for (const auto& [file, birth, made] : arriving_) {
    if (!known.contains({file.path, birth})) left_.push_back({file.path, birth, made});
  }
  // The list goes into a message of bounded size. Forgetting a directory only means that it is not
  // removed.
  std::size_t bytes = 0;
  const auto oldest =
      std::ranges::find_if(std::views::reverse(left_), [&](const LeftDirectory& each) {
        return (bytes += sizeof each + each.path.size()) > left_directories_bytes_max;
      });
  return {oldest.base(), left_.end()};
}

}  // namespace ferry::image
