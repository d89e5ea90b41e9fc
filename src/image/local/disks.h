// Which of a host's disks another host sees too. This asks no disk, so a hung one does no harm.
#pragma once

#include <set>

#include "image/files/mounts.h"

namespace ferry::image::local {

// What one host tells another. An empty one stands for a host that shares nothing.
struct Disks {
  std::string boot_id;
  std::uint64_t lock_offset = 0;  // see describe_disks()
  Mounts mounts;                  // those that no other covers
};

Mounts without_covered(const Mounts& all);

// A container may be shown a boot id of its own. So this process also keeps a lock on one byte of
// "/", which only a host on the same kernel can see.
Result<Disks> describe_disks();

// That lock ends with its process. This keeps `other` true for longer: if it is on this kernel, it
// gets this host's boot id.
void remember_kernel(Disks& other);

// A place in a file system, whatever path leads there.
struct Place {
  std::string device;
  std::string path;

  bool operator==(const Place&) const = default;
};
Place place_of(const std::string& path, const Mounts& mounts);

// This host's mount points, and the other's if it is on this kernel. Another machine shares no
// disk, so its mounts divide nothing here.
std::set<std::string> dividing_points(const Disks& here, const Disks& other);

// Those of them at which the two hosts see different directories.
std::vector<std::string> unshared_points(const Disks& here, const Disks& other);

}  // namespace ferry::image::local
