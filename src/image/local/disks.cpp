#include "image/local/disks.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/random.h"
#include "image/local/paths.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

struct flock one_byte(short type, std::uint64_t offset) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(offset), .l_len = 1};
}

std::uint64_t lock_offset() {
  static const Fd top(open("/", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  static const std::uint64_t offset = [] {
    const std::uint64_t chosen = random_number() / 4 + 1;
    struct flock lock = one_byte(F_RDLCK, chosen);
    return fcntl(top.get(), F_OFD_SETLK, &lock) == 0 ? chosen : 0;
  }();
  return offset;
}

bool is_on_this_kernel(const Disks& other) {
  if (other.boot_id == boot_id()) return true;
  const Fd top(open("/", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct flock lock = one_byte(F_WRLCK, other.lock_offset);
  return other.lock_offset != 0 && fcntl(top.get(), F_OFD_GETLK, &lock) == 0 &&
         lock.l_type == F_RDLCK && lock.l_len == 1;
}

}  // namespace

// The kernel lists mounts in the order of their making, but "/" may come at any place.
Mounts without_covered(const Mounts& all) {
  Mounts visible;
  for (const Mount& mount : all) {
    std::erase_if(visible, [&](const Mount& earlier) {
      return mount.point == "/" ? earlier.point == "/" : is_within(earlier.point, mount.point);
    });
    visible.push_back(mount);
  }
  return visible;
}

Result<Disks> describe_disks() {
  return Disks{boot_id(), lock_offset(), without_covered(FERRY_TRY(read_mounts(getpid())))};
}

void remember_kernel(Disks& other) {
  if (is_on_this_kernel(other)) other.boot_id = boot_id();
}

Place place_of(const std::string& path, const Mounts& mounts) {
  const Mount* const mount = mount_at(path, mounts);
  if (mount == nullptr) return {};
  return {mount->device, joined(mount->root, relative_to(path, mount->point))};
}

std::set<std::string> dividing_points(const Disks& here, const Disks& other) {
  std::set<std::string> points;
  for (const Mount& mount : here.mounts) points.insert(mount.point);
  if (!is_on_this_kernel(other)) return points;
  for (const Mount& mount : other.mounts) points.insert(mount.point);
  return points;
}

std::vector<std::string> unshared_points(const Disks& here, const Disks& other) {
  std::set<std::string> points = dividing_points(here, other);
  if (is_on_this_kernel(other)) {
    std::erase_if(points, [&](const std::string& point) {
      return place_of(point, here.mounts) == place_of(point, other.mounts);
    });
  }
  return {points.begin(), points.end()};
}

}  // namespace ferry::image::local
