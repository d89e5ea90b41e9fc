// Programs recognise a file by its device and inode numbers, and a move changes both. The process
// is therefore shown virtual numbers. They equal the real ones until its first move.
#pragma once

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/kernel_time.h"

namespace ferry::image {

struct FileId {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;

  auto operator<=>(const FileId&) const = default;
};

inline FileId id_of(const struct stat& status) {
  return {status.st_dev, status.st_ino};
}

inline FileId id_of(const struct statx& status) {
  return {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

inline std::uint64_t hash_of(FileId id) {
  const std::uint64_t mixed =
      (id.inode ^ (id.device * 0xc2b2'ae3d'27d4'eb4f)) * 0x9e37'79b9'7f4a'7c15;
  return mixed ^ (mixed >> 32);
}

// The rule for all files on one file system of this host.
struct DeviceRule {
  std::uint64_t real_device = 0;
  std::uint64_t virtual_device = 0;
  std::uint64_t inode_mask = 0;  // the virtual inode number is the real one XOR this
};

// No call sets the times of change and birth, so a copy has its own. Zero is an unknown time.
struct FileTimes {
  Duration changed{};
  Duration born{};
  Duration modified{};

  bool operator==(const FileTimes&) const = default;
};

inline FileTimes times_of(const struct statx& status) {
  const auto of = [](statx_timestamp time) {
    return to_duration(timespec{time.tv_sec, time.tv_nsec});
  };
  return {of(status.stx_ctime),
          (status.stx_mask & STATX_BTIME) != 0 ? of(status.stx_btime) : Duration(),
          of(status.stx_mtime)};
}

inline FileTimes times_of(const struct stat& status) {
  return {to_duration(status.st_ctim), {}, to_duration(status.st_mtim)};
}

// What the kernel denies an ordinary user, if a file is another user's. Each includes the last.
enum class Denial : std::uint32_t { nothing, ownership, writing };

// A new file may get the inode of a copy that has been removed, so the time of birth is kept too.
struct CopyDenial {
  Denial of_original = Denial::nothing;
  std::uint32_t copy_born = 0;  // the low bits
};

inline CopyDenial denial_for_copy(Denial of_original, FileTimes copy) {
  return {of_original, static_cast<std::uint32_t>(copy.born.count())};
}

// An exception for one file.
struct FileRule {
  FileId real;
  FileId virtual_id;
  FileTimes times;  // as the process knew them, but `modified` is the copy's when it came
  CopyDenial denial{};
};
constexpr std::size_t file_rules_max = 256 * 1024;  // in one table

// A copy shows the times of its original until it changes. The clock of files is coarse, so a write
// just after the arrival shows only in the time of modification. A directory gets that time last.
inline FileTimes to_virtual(FileTimes times, FileId real, bool is_directory,
                            std::span<const FileRule> files, Duration arrived) {
  const auto rule = std::ranges::lower_bound(files, real, {}, &FileRule::real);
  if (rule == files.end() || rule->real != real || rule->times.changed == 0s) return times;
  if (times.born != 0s && times.born <= arrived && rule->times.born != 0s)
    times.born = rule->times.born;
  if (times.changed <= arrived && (is_directory || times.modified == rule->times.modified))
    times.changed = rule->times.changed;
  return times;
}

// Where the time of birth is not known, any change makes the file a new one.
inline Denial denial_of_original(FileId real, FileTimes times, std::span<const FileRule> files,
                                 Duration arrived) {
  const auto rule = std::ranges::lower_bound(files, real, {}, &FileRule::real);
  if (rule == files.end() || rule->real != real) return Denial::nothing;
  const bool is_copy =
      times.born != 0s ? static_cast<std::uint32_t>(times.born.count()) == rule->denial.copy_born
                       : times.modified == rule->times.modified && times.changed <= arrived;
  return is_copy ? rule->denial.of_original : Denial::nothing;
}

// Both lists are sorted by their real numbers.
inline FileId to_virtual(FileId real, std::span<const DeviceRule> devices,
                         std::span<const FileRule> files, std::uint64_t moves) {
  const auto file = std::ranges::lower_bound(files, real, {}, &FileRule::real);
  if (file != files.end() && file->real == real) return file->virtual_id;
  const auto device = std::ranges::lower_bound(devices, real.device, {}, &DeviceRule::real_device);
  if (device != devices.end() && device->real_device == real.device)
    return {device->virtual_device, real.inode ^ device->inode_mask};
  // A file system that is new to the process. The kernel leaves these bits of a device number zero.
  constexpr int first_free_bit = 44;
  return {real.device | moves << first_free_bit, real.inode};
}

}  // namespace ferry::image
