// The local files of a group that leaves in waves, behind a gate.
//
// The first wave takes all the files. From then on a rank can change only the files that it has
// open for writing, and no other rank has those open. So each such file is written where its rank
// runs, and follows that rank into the store, or back from it. See journal/waves.md.
#pragma once

#include <span>

#include "image/local/copied_file.h"
#include "image/local/store.h"
#include "image/local/walk.h"

namespace ferry::image::local {

class WayBack;

struct PartedRank {
  std::uint32_t rank = 0;
  std::vector<FileId> written;  // at the source
};

// What the destination knows of the group.
struct PartedCopy {
  std::uint64_t id = 0;           // see LocalOffer
  std::vector<PartedRank> ranks;  // all; each may be listed again, with more files
  std::shared_ptr<const std::vector<CopiedFile>> files;
};

// How the group has seen the source's disks, for the ranks that come back.
struct LeftView {
  std::uint64_t copy = 0;  // see LocalOffer
  std::shared_ptr<Store> store;
  std::optional<LeftHost> left_host;
  std::string id_table;  // a rank's files of these names; empty if it has none
  std::string listing_order;
  std::shared_ptr<WayBack> way_back;
};

// The regular files that the process or its descendants have open.
struct OpenFiles {
  std::vector<FileId> written;
  std::vector<FileId> read;
};
OpenFiles find_open_files(int ancestor);

// What a later wave takes along.
struct WaveFiles {
  std::set<FileId> written;
  std::set<FileId> read;            // these only if a program outside the job has changed them
  std::set<FileId> of_other_ranks;  // which those write, perhaps in the copy

  bool is_open(FileId file) const { return written.contains(file) || read.contains(file); }
};

// Gives the wave's files the names that a new walk has found, since their ranks now know them by
// those. All others keep the names that they have in `tree`.
Result<> follow_names(Tree& tree, const Tree& now, const WaveFiles& files);

}  // namespace ferry::image::local
