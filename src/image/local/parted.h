// The local files of a group that leaves in waves, behind a gate.
//
// The first wave takes all the files. From then on a rank can change only the files that it has
// open for writing, and no other rank has those open. So each such file is written where its rank
// runs, and follows that rank into the store, or back from it. See journal/waves.md.
#pragma once

#include <span>

#include "base/stream.h"
#include "image/local/copied_file.h"
#include "image/local/store.h"

namespace ferry::image::local {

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
};

// The regular files that the process or its descendants have open for writing.
std::vector<FileId> find_written_files(int ancestor);

// What these ranks may have changed in the copy. Each call meets take_back().
Result<> send_back(Stream& stream, const PartedCopy& copy, const Store* store,
                   std::span<const std::uint32_t> ranks);

// Changes the originals in place, and syncs them. It may be repeated after a failure.
Result<> take_back(Stream& stream, const LeftView& view);

}  // namespace ferry::image::local
