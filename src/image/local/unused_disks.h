// The disks on which the user has had no file since they were last looked at. A move does without
// such a disk if it has failed or hangs, which it could not know by asking that disk.
#pragma once

#include <map>
#include <mutex>

#include "image/local/disks.h"
#include "image/local/walk.h"

namespace ferry::image::local {

// Whether it has only directories, and none that the job may have made since that Unix time.
bool is_unused(const Tree& tree, Duration since);

// One that is gone or closed to the user has answered too.
bool directory_answers(const std::string& path);

// Runs `probe` on a thread of its own, and leaves it behind if it does not return soon.
bool works_in_time(std::function<bool()> probe);

class UnusedDisks {
 public:
  // A disk is unused until one of its roots shows otherwise.
  void add_disk(const std::string& point);
  void mark_used(const std::string& point);

  // `tree` is a walk of `root`. A change during this call needs another walk to be seen.
  void watch(const std::string& point, const std::string& root, const Tree& tree);

  // Those that are still unused, and do not answer, no longer count as this host's own disks.
  void leave_out_failed(Disks& here) const;
  bool is_still_unused(const std::string& point) const;

 private:
  void take_events() const;

  mutable std::mutex mutex_;
  mutable std::map<std::string, std::vector<std::string>> directories_;  // by mount point
  std::map<int, std::string> points_;                                    // by watch
  Fd events_;
};

}  // namespace ferry::image::local
