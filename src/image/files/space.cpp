#include "image/files/space.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <mutex>

namespace ferry::image {
namespace {

// A booking makes and drops promises while it holds the mutex.
std::recursive_mutex promises_mutex;
std::map<dev_t, Usage> promised_usage;

bool is_in_memory(const struct statfs& disk) {
  return disk.f_type == TMPFS_MAGIC || disk.f_type == RAMFS_MAGIC;
}

// A file system that has no limit gives its size as zero.
Result<> check_room(const struct statfs& disk, const std::string& path, Usage needed,
                    Usage promised) {
  const std::uint64_t free_bytes = disk.f_bavail * disk.f_frsize;
  const std::uint64_t bytes = free_bytes - std::min(free_bytes, promised.bytes);
  const std::uint64_t inodes = disk.f_ffree - std::min(disk.f_ffree, promised.inodes);
  if (disk.f_blocks > 0 && bytes < needed.bytes) {
    return fail("its files need {} bytes, and {} at the destination has room for {}; make room",
                needed.bytes, path, bytes);
  }
  if (disk.f_files == 0 || inodes >= needed.inodes) return {};
  return fail("its files need {} inodes, and {} at the destination has room for {}; make room",
              needed.inodes, path, inodes);
}

}  // namespace

class SpacePromise {
 public:
  SpacePromise(dev_t device, Usage usage) : device_(device), usage_(usage) {
    const std::lock_guard lock(promises_mutex);
    promised_usage[device_] += usage_;
  }
  SpacePromise(const SpacePromise&) = delete;
  ~SpacePromise() {
    const std::lock_guard lock(promises_mutex);
    Usage& left = promised_usage[device_];
    left = {left.bytes - usage_.bytes, left.inodes - usage_.inodes};
    if (left.bytes == 0 && left.inodes == 0) promised_usage.erase(device_);
  }

 private:
  dev_t device_;
  Usage usage_;
};

void SpaceNeeds::add(DirectoryPtr directory, Usage usage) {
  if (!directory) {
    memory_bytes_ += usage.bytes;
    return;
  }
  items_.push_back({std::move(directory), usage});
}

Result<std::uint64_t> SpaceNeeds::check(const std::map<dev_t, Usage>& promised) const {
  std::map<dev_t, Item> sums;
  for (const Item& item : items_) {
    const dev_t device = item.directory->status.st_dev;
    sums.try_emplace(device, Item{item.directory}).first->second.usage += item.usage;
  }
  std::uint64_t memory_bytes = memory_bytes_;
  for (struct statfs disk{}; const auto& [device, sum] : sums) {
    const std::string& path = sum.directory->path;
    if (fstatfs(sum.directory->get(), &disk) != 0) return fail_errno("cannot measure {}", path);
    FERRY_TRY(check_room(disk, path, sum.usage,
                         promised.contains(device) ? promised.at(device) : Usage()));
    if (is_in_memory(disk)) memory_bytes += sum.usage.bytes;
  }
  return memory_bytes;
}

// The disks are queried without the mutex, so that a disk that hangs blocks no other arrival.
Result<SpaceBooking> SpaceNeeds::book() const {
  SpaceBooking booking;
  std::unique_lock lock(promises_mutex);
  const std::map<dev_t, Usage> promised_before = promised_usage;
  for (const auto& [directory, usage] : items_)
    booking.promises.push_back(std::make_shared<SpacePromise>(directory->status.st_dev, usage));
  lock.unlock();
  booking.memory_bytes = FERRY_TRY(check(promised_before));
  return booking;
}

}  // namespace ferry::image
