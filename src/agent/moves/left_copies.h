// The files that ranks have left on this node when they moved, and that still have their names.
// Ranks that stay may need these files, such as input that another rank's script has staged. So a
// file is renamed as stale only when the node has no rank left. A file that its rank was writing is
// renamed at once.
#pragma once

#include <map>

#include "image/transfer.h"
#include "protocol/ids.h"

namespace ferry::agent {

class LeftCopies {
 public:
  using Copies = std::vector<image::LeftCopy>;

  void add(Rank rank, Copies copies) { by_rank_[rank] = std::move(copies); }
  void forget(Rank rank) { by_rank_.erase(rank); }  // it is back, and has replaced them
  Copies take_all();

  // Blocks.
  static void rename(const Copies& copies);

 private:
  std::map<Rank, Copies> by_rank_;
};

}  // namespace ferry::agent
