// Room on this host's disks for the passes that are under way.
#pragma once

#include <map>

#include "base/fd.h"

namespace ferry::image::local {

// What a pass adds to one file system.
struct Need {
  Fd directory;
  std::string root;
  std::uint64_t bytes = 0;
  std::uint64_t files = 0;
};

// Keeps other arrivals from counting on the room that a pass has yet to fill. One that ran out of
// room would fill the disk under the ranks that are here.
class DiskRoom {
 public:
  DiskRoom() = default;
  DiskRoom(const DiskRoom&) = delete;
  ~DiskRoom();

  Result<> book(std::uint64_t device, const Need& need);
  void mark_filled() { is_filled_ = true; }

 private:
  std::map<std::uint64_t, std::uint64_t> bytes_;  // by device
  bool is_filled_ = false;
};

}  // namespace ferry::image::local
