// Passes on to the ranks the small files that the user makes in their working directories, at the
// real paths. Such a file stays the user's until the group changes it: the copy follows the
// original, an empty original goes when the group removes the copy, and the copy does not go home.
#pragma once

#include <set>

#include "image/local/events.h"
#include "image/local/status.h"

namespace ferry::image::local {

// For one root of a store. Only one thread may use it.
class StopFiles {
 public:
  // `directories` lie in the root. `events` is an inotify descriptor.
  StopFiles(const StoredRoot& root, const std::vector<std::string>& directories, int events);

  void note(const Event& event);
  void update();         // after some events, and now and then: a directory may have appeared
  void review_passed();  // the part of update() that passes on no new name

 private:
  // How a file has got its name. The ranks may wait for either event of inotify.
  enum class Naming : bool { created, renamed };

  struct Watched {
    int watch = -1;
    std::set<std::string> unclosed;  // new files that are still being written
  };

  Fd open_real(const std::string& directory, int flags) const;
  void renew_watch(const std::string& directory, Watched& watched);
  bool is_seen_by_ranks(const std::string& directory);
  bool review(const std::string& path, const FileState& passed);
  void pass_on(const std::string& path, Naming naming);
  Result<> put_copy(const std::string& path, int original, const Status& status, Naming naming);

  const StoredRoot& root_;
  int events_;
  // All paths are below the root.
  std::map<std::string, Watched> watched_;   // by directory
  std::map<std::string, Naming> new_files_;  // since the last update
  FileStates passed_;                        // the copies, as they were made
  std::map<std::string, Status> originals_;  // of those that were passed on by this host
  int last_keeper_ = 0;                      // that has seen a real directory
};

}  // namespace ferry::image::local
