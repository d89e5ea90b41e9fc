// Giving a rebuilt process the device and inode numbers that it knows.
#pragma once

#include "image/files/file_restorer.h"
#include "image/image.h"

namespace ferry::image {

struct RestoredIds {
  using Matches = std::vector<std::optional<IdPair>>;  // one for each known file of the image

  IdMap at_source;
  Matches matches;
  Duration revalidate_until{};
};

// Once memory, descriptors and directories are in place. `memories` go with the image's processes,
// which all get the same numbers, as do the programs that they start from now on.
Result<RestoredIds> restore_file_ids(const Process::State& rank,
                                     std::span<const RemoteMemory* const> memories,
                                     const FileRestorer& files, const TreeImage& image);

// After the commit. The files that its neighbours have brought have their names only then.
Result<> add_ids_of_neighbours_files(const Process::State& rank,
                                     std::span<const RemoteMemory* const> memories,
                                     const TreeImage& image, RestoredIds ids);

// Call this just before the processes run. Any later change of a file is their own.
void note_arrival(const Process::State& rank, std::span<const RemoteMemory* const> memories);

}  // namespace ferry::image
