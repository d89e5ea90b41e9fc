// A store's files get their names on its holder by links. If the store stays for a silent first
// node, a later write under such a name would destroy the job's version, so the name gets a copy.
// All these calls block.
#pragma once

#include "image/home/plan.h"

namespace ferry::image::home {

// The regular files that the plan takes from the store, each once, and the job's output first.
std::vector<std::string> files_to_copy(const Plan& plan, const Versions& versions,
                                       Duration job_started);

// Copies those of `paths` in `tree` into `directory` that fit into `room`, unsynced. A file that
// cannot be copied with all its properties is left out.
struct Room {
  std::uint64_t bytes = 0;
  std::uint64_t files = 0;
};
void make_own_copies(const std::string& tree, const std::vector<std::string>& paths,
                     const Versions& versions, Room room, const std::string& directory);

// The copy of the store's file `original`, if there is one. Both descriptors have O_PATH.
Fd open_own_copy(int original, const std::string& directory);

}  // namespace ferry::image::home
