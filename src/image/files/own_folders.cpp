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
#include "image/proc.h"

namespace ferry::image {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t left_folders_bytes_max = mebibyte / 8;

// An inode's number comes round again, and is the same on other hosts. With this time it does not.
std::optional<Birth> birth_of(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0)
    return std::nullopt;
  return Birth{status.stx_ino,
               to_duration(timespec{status.stx_btime.tv_sec, status.stx_btime.tv_nsec})};
}

// The process's notes also name folders that it only tried to make, as `mkdir -p` does.
std::optional<Birth> birth_during_stay(int pid, const std::string& path) {
  const std::optional<Birth> birth = birth_of(seen_by(pid, path));
  const std::optional<Birth> arrival = birth_of(seen_by(pid, scratch_mount));
  return birth && arrival && birth->time >= arrival->time ? birth : std::nullopt;
}

bool is_empty(const std::string& folder) {
  std::error_code error;
  return fs::is_empty(folder, error);
}

}  // namespace

OwnFolder describe_folder(int pid, const std::string& path, const struct stat& status) {
  return {.file = {.path = path, .stamp = stamp_of(status), .device = status.st_dev},
          .birth = birth_during_stay(pid, path)};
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

FolderLanding::FolderLanding(const FileList& list)
    : arriving_(list.folders), left_(list.left_folders) {
  for (OwnFolder& folder : arriving_) folder.shared = is_seen_here(folder.file, list);
}

void FolderLanding::remove_outdated() {
  std::set<std::string> outdated;
  std::erase_if(left_, [&](const LeftFolder& folder) {
    if (!folder.removed || birth_of(folder.path) != folder.birth) return false;
    outdated.insert(folder.path);
    return true;
  });
  if (std::ranges::none_of(outdated, is_empty)) return;
  const std::set<std::string> unused = without_folders_in_use(std::move(outdated));
  for (const std::string& folder : std::views::reverse(unused)) rmdir(folder.c_str());
}

Result<> FolderLanding::create(const Create& create_directory) {
  for (const OwnFolder& folder : arriving_) {
    if (folder.shared) continue;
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
  for (const auto& [file, here] : unshared_) {
    if (here->created) set_modified(path_to(here->get()) + "/.", file.stamp.modified);
  }
  for (const OwnFolder& folder : arriving_) {
    if (folder.birth && !folder.shared) left_.push_back({folder.file.path, *folder.birth});
  }
  // The list goes into a message of bounded size. To forget a folder only leaves it standing.
  std::size_t bytes = 0;
  const auto oldest = std::ranges::find_if(std::views::reverse(left_), [&](const LeftFolder& each) {
    return (bytes += sizeof each + each.path.size()) > left_folders_bytes_max;
  });
  return {oldest.base(), left_.end()};
}

}  // namespace ferry::image
