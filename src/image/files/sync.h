// Writes out of the page cache what must survive a loss of power. All these calls block.
#pragma once

#include <set>
#include <string>

#include "base/result.h"

namespace ferry::image {

// Starts to write out a file that is being filled, and waits until only the last few blocks are
// left. So the final sync is short, and a stream that fills the file shows the disk's progress.
class WriteBehind {
 public:
  explicit WriteBehind(int descriptor) : descriptor_(descriptor) {}

  // Both are false after an error, and set errno.
  bool add(std::uint64_t bytes);
  bool start() const;

 private:
  int descriptor_;
  std::uint64_t unstarted_bytes_ = 0;
};

// The host reaches the file at `source`. An error calls it `name`.
Result<> sync_file(const std::string& source, const std::string& name);

// These files and their names, by the host's paths. Some may be gone.
Result<> sync_files(const std::set<std::string>& paths);

// The network file systems that the host's paths are on. That reaches files which are closed, and
// leaves each file's write errors for its writer to find. It gives up when the kernel stops making
// progress, and leaves a thread behind in that call.
Result<> sync_file_systems(const std::set<std::string>& paths);

// Likewise for these mounts of any kind, all at once, so that one which hangs holds up no other.
// Returns those that do not let themselves be opened, and so are not synced.
Result<std::set<std::string>> sync_mount_points(const std::set<std::string>& points);

// All file systems of the host. Unlike the others, this waits for a server only if the host has
// data to write to it.
Result<> sync_host();

}  // namespace ferry::image
