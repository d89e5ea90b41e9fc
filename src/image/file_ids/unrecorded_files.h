// Once a process's records have left files out, it may know the id of any file where it works.
// Those are too many for the image, so they follow it in parts, and only where they need rules.
#pragma once

#include "base/stream.h"
#include "image/image.h"

namespace ferry::image {

// Of the frozen rank.
Result<> send_unrecorded_files(Stream& stream, const Process::State& rank, const TreeImage& image,
                               std::span<const int> host_pids,
                               const std::vector<std::uint32_t>& unshared_areas);

// Adds them to the image's known files.
Result<> receive_unrecorded_files(Stream& stream, const AcceptedLosses& accepted,
                                  const FreeMemory& free_memory, TreeImage& image);

}  // namespace ferry::image
