// A position in a directory means nothing in another host's copy of it, and the C library's tree
// walks hold on to real inode numbers. Most of either are over within a millisecond, so a move
// waits for them to end.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "image/files/file.h"

namespace ferry::image {

// Pauses between two looks at a process. One that only waits for a CPU has had no chance to get on.
void let_run(int pid, Instant deadline);

class ListingWatch {
 public:
  // While the process runs. Finds out which listings last, and unmarks the directories of the rest.
  void observe(std::span<const int> pids, std::vector<HeldDirectory>& directories);

  // Whether the stopped process is in a listing or a walk that did not last when it was observed.
  bool is_in_passing_listing(std::span<const int> pids) const;

 private:
  std::set<std::pair<std::string, std::uint64_t>> lasting_;  // paths and offsets
};

}  // namespace ferry::image
