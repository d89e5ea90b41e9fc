// A store's files get their names on its holder by links. If the store stays for a silent first
// node, a later write under such a name would destroy the job's version, so the name gets a copy.
// All these calls block.
#pragma once

#include "image/home/plan.h"

namespace ferry::image::home {

// The regular files that the plan takes from the store, each once, and the job's output first.
struct FilesToCopy {
  std::vector<std::string> paths;
  std::size_t output_count = 0;
};
FilesToCopy files_to_copy(const Plan& plan, const Versions& versions, Duration job_started);

// Copies those files of `tree` into `directory` that fit into `room`, unsynced, with all their
// properties. Input that is left out is still on the first node. For output that is an error.
struct Room {
  std::uint64_t bytes = 0;
  std::uint64_t files = 0;
};
Result<> make_own_copies(const std::string& tree, const FilesToCopy& files,
                         const Versions& versions, Room room, const std::string& directory);

// The copy of the store's file `original`, if there is one. Both descriptors have O_PATH.
Fd open_own_copy(int original, const std::string& directory);

}  // namespace ferry::image::home
