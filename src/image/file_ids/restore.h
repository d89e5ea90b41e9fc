// Giving a rebuilt process the device and inode numbers that it knows.
#pragma once

#include "image/files/file_restorer.h"
#include "image/image.h"

namespace ferry::image {

// Once memory, descriptors and directories are in place. `memories` go with the image's processes,
// which all get the same numbers, as do the programs that they start from now on.
Result<> restore_file_ids(const Process::State& rank, std::span<const RemoteMemory* const> memories,
                          const FileRestorer& files, const TreeImage& image);

// Call this just before the processes run. Any later change of a file is their own.
void note_arrival(const Process::State& rank, std::span<const RemoteMemory* const> memories);

}  // namespace ferry::image
