// How a destination chooses the virtual numbers of its files. This does no I/O.
#pragma once

#include <optional>
#include <vector>

#include "image/files/file_id.h"

namespace ferry::image {

// Invariant: no two real ids have one virtual id, except by a coincidence of 60 random bits.
struct IdMap {
  std::uint64_t moves = 0;
  std::vector<DeviceRule> devices;  // sorted by real number
  std::vector<FileRule> files;      // sorted by real id
  Duration arrived{};

  FileId to_virtual(FileId real) const { return image::to_virtual(real, devices, files, moves); }

  // Whether one disk has copies that show different devices; see guest/parents_device.h.
  bool has_mixed_disk() const;
};

// The ids of what the process regards as one file.
struct IdPair {
  FileId virtual_id;
  std::optional<FileId> at_source;  // real; none if it was last seen on an earlier host
  FileId at_destination;            // real
  bool same_file_system = false;    // so every file on it has the same inode number on both hosts
  FileTimes times;                  // for its FileRule; zeros if it shows its own
  CopyDenial denial{};              // likewise
};

// Keeps the virtual id of each pair's file, and of every file on a file system that both hosts
// see. Any other file gets an id that is new. Of two pairs that conflict, the first counts.
// Processes that get the same `origin` and first pairs get the same ids for new files.
IdMap map_after_move(const IdMap& at_source, const std::vector<IdPair>& pairs,
                     std::uint64_t origin = 0);

// From now on `map` gives the ids of `other` on these real devices, except to the files of `pairs`.
void take_over_devices(IdMap& map, const IdMap& other, std::span<const std::uint64_t> devices,
                       const std::vector<IdPair>& pairs);

}  // namespace ferry::image
