// The files that ranks have left on this node when they moved, and that still have their names.
// Ranks that stay may need these files, such as input that another rank's script has staged. So a
// file is renamed as stale only when the node has no rank left. A file that its rank was writing is
// renamed at once. The directories that the ranks have made go last, so that other ranks can come.
#pragma once

#include <map>

#include "image/transfer.h"
#include "protocol/ids.h"

namespace ferry::agent {

class LeftCopies {
 public:
  using Copies = std::vector<image::LeftCopy>;

  void add(Rank rank, Copies copies);
  void forget(Rank rank);  // it is back, and has replaced them
  Copies take_all();

  // Once for each add(), when that rank's processes and renames have ended. Returns the directories
  // to remove.
  Copies end_departure(bool node_is_empty);

  // Blocks.
  static void rename(const Copies& copies);

 private:
  std::map<Rank, Copies> by_rank_;
  std::map<Rank, Copies> directories_;
  int departures_ = 0;
};

}  // namespace ferry::agent
