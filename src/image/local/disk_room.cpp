#include "image/local/disk_room.h"

#include <sys/statvfs.h>

#include <mutex>

namespace ferry::image::local {
namespace {

// The free room itself shrinks as the passes write, so they are counted against that before them.
struct Account {
  std::uint64_t unbooked_bytes = 0;
  int passes = 0;
};

std::mutex accounts_mutex;
std::map<std::uint64_t, Account> accounts;  // by device, while it has a pass

}  // namespace

DiskRoom::~DiskRoom() {
  const std::scoped_lock lock(accounts_mutex);
  for (const auto& [device, bytes] : bytes_) {
    if (!is_filled_) accounts[device].unbooked_bytes += bytes;
    if (--accounts[device].passes == 0) accounts.erase(device);
  }
}

// A file system that has no limit gives its size as zero.
Result<> DiskRoom::book(std::uint64_t device, const Need& need) {
  struct statvfs disk{};
  if (fstatvfs(need.directory.get(), &disk) != 0) return fail_errno("cannot measure {}", need.root);
  constexpr std::string_view fix = "make room, or leave some out with --same-everywhere";
  const std::scoped_lock lock(accounts_mutex);
  std::uint64_t free_bytes = disk.f_bavail * disk.f_frsize;
  if (accounts.contains(device)) free_bytes = std::min(free_bytes, accounts[device].unbooked_bytes);
  if (disk.f_blocks > 0 && free_bytes < need.bytes) {
    return fail("its files need {} bytes, and {} at the destination has room for {}; {}",
                need.bytes, need.root, free_bytes, fix);
  }
  if (disk.f_files > 0 && disk.f_favail < need.files) {
    return fail("its files need {} inodes, and {} at the destination has room for {}; {}",
                need.files, need.root, disk.f_favail, fix);
  }
  if (disk.f_blocks == 0 || need.bytes == 0) return {};
  accounts[device] = {free_bytes - need.bytes, accounts[device].passes + 1};
  bytes_[device] = need.bytes;
  return {};
}

}  // namespace ferry::image::local
