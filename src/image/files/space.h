// The room that a process's files take at the destination, on its disks and in its memory.
#pragma once

#include "image/files/directory_tree.h"

namespace ferry::image {

// Room that this host has promised to an arrival. Later arrivals cannot use it until this is
// destroyed.
class SpacePromise;

struct SpaceBooking {
  std::vector<std::shared_ptr<SpacePromise>> promises;
  std::uint64_t memory_bytes = 0;  // for the files on tmpfs, and the memfds
};

class SpaceNeeds {
 public:
  // `directory` is the nearest that exists, or none for a memfd.
  void add(DirectoryPtr directory, Usage usage);

  // An error if a file system lacks the room. Returns the bytes that would be in memory.
  Result<std::uint64_t> check(const std::map<dev_t, Usage>& promised = {}) const;

  // As check(), but counts what earlier bookings have been promised.
  Result<SpaceBooking> book() const;

 private:
  struct Item {
    DirectoryPtr directory;
    Usage usage;
  };

  std::vector<Item> items_;
  std::uint64_t memory_bytes_ = 0;
};

}  // namespace ferry::image
