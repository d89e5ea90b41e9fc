#include "image/files/served.h"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>

#include "base/kernel_time.h"
#include "base/timeouts/image.h"
#include "image/files/file_decision.h"
#include "image/files/file_id.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

File nearest_directory(int pid, std::string path) {
  struct stat status{};
  while ((lstat(seen_by(pid, path).c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) &&
         path.size() > 1)
    path = parent_of(path);
  return {.path = path, .stamp = stamp_of(status), .device = status.st_dev};
}

// The name may be a mount point, whose file server may hang.
bool is_on_device(const std::string& path, std::uint64_t device) {
  struct statx status{};
  const int flags = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC;
  return statx(AT_FDCWD, path.c_str(), flags, STATX_TYPE, &status) == 0 &&
         id_of(status).device == device && !S_ISLNK(status.stx_mode);
}

// In and above the directory. What is older than the boot may come from a disk image, and so be
// equal on two disks.
std::vector<ChangeTime> quietest_near(int pid, const File& directory, Duration oldest) {
  constexpr std::size_t candidates_max = 32;
  constexpr std::size_t chosen_max = 4;
  std::vector<std::string> paths;
  for (std::string above = directory.path; (above = parent_of(above)).size() > 1;)
    paths.push_back(above);
  std::error_code error;
  std::filesystem::directory_iterator entry(seen_by(pid, directory.path), error);
  for (; !error && entry != decltype(entry)() && paths.size() < candidates_max;
       entry.increment(error))
    paths.push_back(directory.path / entry->path().filename());
  const Duration boot = unix_time() - read_clock(CLOCK_BOOTTIME);
  std::vector<ChangeTime> found;
  for (const std::string& path : paths) {
    const std::string source = seen_by(pid, path);
    if (!is_on_device(source, directory.device)) continue;
    if (const Duration time = time_of_change(source); time > std::max(boot, oldest))
      found.push_back({time, path});
  }
  std::ranges::sort(found, {}, &ChangeTime::time);
  found.resize(std::min(found.size(), chosen_max));
  return found;
}

// Nobody can set a time of change. FUSE may give one file different inode numbers on two hosts, and
// two files the same.
bool is_served_here(const ServedFile& served, const std::string& source_boot_id) {
  const std::string& directory = served.directory.path;
  if (!served.directory.networked) return true;  // it has been unmounted
  if (!is_on_fuse(directory) && is_seen_here(served.directory, source_boot_id)) return true;
  return time_of_change(directory) == served.directory_changed ||
         std::ranges::any_of(served.others, [](const ChangeTime& other) {
           return time_of_change(other.path) == other.time;
         });
}

// The running process may itself keep everything there changing. The freeze decides then.
bool is_busy(const ServedFile& served) {
  return served.directory_changed + timeouts::busy_directory_age_max > unix_time() &&
         time_of_change(served.directory.path) > served.directory_changed;
}

}  // namespace

ServedFile describe_served(int pid, const std::string& path, Duration oldest) {
  ServedFile served{path, nearest_directory(pid, path)};
  served.directory.networked = is_networked(seen_by(pid, served.directory.path));
  served.directory_changed = time_of_change(seen_by(pid, served.directory.path));
  if (served.directory_changed + timeouts::busy_directory_age_max > unix_time() &&
      is_on_fuse(seen_by(pid, served.directory.path)))
    served.others = quietest_near(pid, served.directory, oldest);
  if (const Duration time = time_of_change(seen_by(pid, path)); time != Duration())
    served.others.push_back({time, path});
  return served;
}

// The directory may have changed between the two looks, so the error is transient.
Result<> check_served(const std::vector<ServedFile>& files, const std::string& source_boot_id,
                      const AcceptedLosses& accepted, Look look) {
  for (const ServedFile& served : files) {
    if (accepted.has(Loss::mounts) || accepted.has(Loss::local_files)) break;
    if (is_served_here(served, source_boot_id) || (look == Look::forecast && is_busy(served)))
      continue;
    Result<> refusal = accepted.check(
        Loss::local_files,
        "it uses {}, which is another directory at the destination, on a kind of file system whose "
        "files ferry neither compares nor takes along; mount the same one there",
        served.directory.path);
    refusal.error().transient = time_of_change(served.directory.path) > served.directory_changed;
    return refusal;
  }
  return {};
}

Duration time_of_change(const std::string& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_CTIME, &status);
  return to_duration(timespec{status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec});
}

}  // namespace ferry::image
