// The files of ranks that have left in a wave, and come back to their group; see parted.h.
//
// What a rank has changed waits in a spool until the move's commit is granted, so a way back that
// is cut short leaves the originals as the store's records know them.
#pragma once

#include <mutex>

#include "base/stream.h"
#include "image/local/parted.h"
#include "image/local/status.h"

namespace ferry::image::local {

// What these ranks may have changed in the copy. Each call meets WayBack::receive().
Result<> send_back(Stream& stream, const PartedCopy& copy, const Store* store,
                   std::span<const std::uint32_t> ranks);

// One for each parted group at its source. Any thread may call it.
class WayBack {
 public:
  class Changes;

  // `store` is the group's on this host, if it has one. The changes are called off when the result
  // goes, which must be before this does. If an original has lost its name, or somebody else has
  // written it, the rank's version gets that name at once. The other is kept, with a warning.
  Result<std::shared_ptr<Changes>> receive(Stream& stream, const Store* store,
                                           std::uint64_t free_memory_bytes,
                                           std::set<std::string>& warnings);

  // Each rank that comes back calls both. They are for all changes that have not been called off.
  Result<> write_changes();  // durably
  void keep_changes();

 private:
  void note_own_version(FileId original, const std::string& host_path);
  std::optional<Status> own_version_of(FileId original);
  std::vector<std::shared_ptr<Changes>> open_changes();

  std::mutex mutex_;                       // is never held during a call to a disk
  std::map<FileId, Status> own_versions_;  // that an earlier attempt has left in place of these
  std::vector<std::weak_ptr<Changes>> changes_;
};

}  // namespace ferry::image::local
