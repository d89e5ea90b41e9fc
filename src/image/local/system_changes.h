// What the ranks of one job of root's have changed on this host's system disks, as their keepers
// report it. It outlasts the ranks. Any thread may call it.
#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "base/fd.h"

namespace ferry::image::local {

class SystemChanges {
 public:
  struct Report {
    bool has_keepers = false;         // or else nothing has been watched
    std::set<std::string> changed;    // each stands for all below it too
    std::set<std::string> unwatched;  // mount points
  };

  // Gives the descriptors of a keeper::ReportChanges.
  Result<std::pair<Fd, Fd>> add_keeper();

  // Waits until each keeper has recorded all that has happened so far.
  Result<Report> collect();

 private:
  std::mutex collecting_;
  std::mutex mutex_;  // for the two below, and never held during a wait
  Fd records_;
  std::vector<std::shared_ptr<const Fd>> lines_;
};

}  // namespace ferry::image::local
