// Programs recognise a file by its device and inode numbers, and a move changes both. The process
// is therefore shown virtual numbers. They equal the real ones until its first move.
#pragma once

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cstdint>
#include <span>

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

// An exception for one file.
struct FileRule {
  FileId real;
  FileId virtual_id;
};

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
