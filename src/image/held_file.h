// A file that the destination has checked for an arriving rank. While it is held, no other file can
// get its inode number. All the ranks that hold one file share one descriptor.
#pragma once

#include <sys/stat.h>

#include <memory>
#include <string>

#include "base/fd.h"

namespace ferry::image {

class HeldFile {
 public:
  HeldFile() = default;

  // For a file that only this rank has.
  explicit HeldFile(Fd opened) : descriptor_(std::make_shared<const Fd>(std::move(opened))) {}

  // `opened` comes from the mounts of the process `pid`, and has that `status`.
  HeldFile(Fd opened, const struct stat& status, int pid);

  // A descriptor from this rank's own mounts. A process that had a file from another rank's would
  // lose the file's path when that rank ends. It fails if that takes a name which the file has
  // lost.
  Result<std::shared_ptr<const Fd>> get() const;

 private:
  std::shared_ptr<const Fd> descriptor_;
  int pid_ = 0;
  std::string path_;  // empty if the descriptor is this rank's own
  dev_t device_ = 0;
  ino_t inode_ = 0;
};

}  // namespace ferry::image
