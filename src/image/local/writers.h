// The files that running processes could change without changing their times.
#pragma once

#include <set>
#include <span>

#include "base/time.h"
#include "image/local/status.h"

namespace ferry::image::local {

// Must be found before the walk whose times it judges. It goes by inode numbers alone, since /proc
// shows no device for a descriptor, and the wrong one for a mapping on btrfs.
class Writers {
 public:
  Writers() = default;  // for processes that are gone
  // A frozen process is in no write(), so only its mappings count.
  explicit Writers(std::span<const int> ancestors, bool are_frozen = false);

  bool is_mapped(const Status& status) const { return mapped_.contains(status.id.inode); }
  bool is_open(const Status& status) const { return open_.contains(status.id.inode); }
  // Exclusively, as HDF5 does until the file is complete.
  bool is_locked(const Status& status) const { return locked_.contains(status.id.inode); }
  std::vector<std::uint64_t> mapped_inodes() const { return {mapped_.begin(), mapped_.end()}; }

  // Whether every change to the file after the walk will change its time of change.
  bool shows_changes(const Status& status) const;

  // Whether a file that is made after the walk must have a later time of change than this one.
  bool is_from_earlier_tick(const Status& status) const;

  Duration looked() const { return looked_; }

 private:
  Duration looked_ = file_time_now();
  std::set<std::uint64_t> mapped_;
  std::set<std::uint64_t> open_;
  std::set<std::uint64_t> locked_;
};

}  // namespace ferry::image::local
