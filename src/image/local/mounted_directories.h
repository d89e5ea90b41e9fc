// The source's mounts of file servers, at which the destination has a directory on its own disk.
// That is a bare mount point, or the destination is the server. A trial store there tells which.
#pragma once

#include "image/files/mounts.h"

namespace ferry::image::local {

// At the destination: makes a trial store in the directory, and gives its path. On a local disk
// it lies further down if the user may write only there.
Result<std::string> make_trial_store(const std::string& directory);

class MountedDirectories {
 public:
  MountedDirectories() = default;
  MountedDirectories(const Mounts& source, const Mounts& destination);

  const std::vector<std::string>& points() const { return points_; }

  // Looks for those of the destination's trial stores that lie in one of the points, and erases
  // them.
  void take_trials(std::vector<std::string>& trials);

  // In which the source has seen its trial store.
  std::set<std::string> served() const { return served_; }

  // Whether the source's server has answered that it lacks the trial store.
  bool is_bare(const std::string& point) const { return bare_.contains(point); }

 private:
  Mounts source_;
  std::vector<std::string> points_;
  std::set<std::string> served_;
  std::set<std::string> bare_;
};

}  // namespace ferry::image::local
