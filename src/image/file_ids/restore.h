// Giving a rebuilt process the device and inode numbers that it knows.
#pragma once

#include "image/files/file_restorer.h"
#include "image/image.h"
#include "image/local/copied_file.h"

namespace ferry::image {

// What is equal for the ranks that arrive together, so that they all see the same numbers.
struct GroupFiles {
  std::uint64_t origin = 0;  // see map_after_move()
  std::span<const local::CopiedFile> copied;
};

// Once memory, descriptors and directories are in place. `memories` go with the image's processes,
// which all get the same numbers, as do the programs that they start from now on.
Result<> restore_file_ids(const Process::State& rank, std::span<const RemoteMemory* const> memories,
                          const FileRestorer& files, const GroupFiles& group,
                          const TreeImage& image);

// Call this just before the processes run. Any later change of a file is their own.
void note_arrival(const Process::State& rank, std::span<const RemoteMemory* const> memories);

}  // namespace ferry::image
