// The versions of the programs and libraries that this host's ranks have mapped, as read while
// their disks were well. A rank runs on from memory after its disk has failed. Only such a digest
// can then prove that another host has the same file, including the pages that are not in memory.
#pragma once

#include <map>
#include <span>

#include "image/software/software_file.h"
#include "image/trace/smaps.h"

namespace ferry::image {

// Reads what these processes have mapped from local disks. It may wait for a disk.
// With `are_all`, the versions that none of them has mapped are forgotten.
void note_versions(std::span<const int> pids, bool are_all);

// For one inspection.
class FailedDisks {
 public:
  // Nothing unless the mapping's disk answers with I/O errors, and its version is known.
  std::optional<SoftwareFile> version_of(int pid, const SmapsEntry& entry);

 private:
  std::map<std::uint64_t, bool> has_failed_;  // by device
};

}  // namespace ferry::image
