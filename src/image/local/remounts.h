// An operator remounts a failing disk read-only before the drain, and the job's files are still on
// it. So a host remembers each mount that has been writable since it joined the job.
#pragma once

#include <mutex>

#include "base/fd.h"
#include "image/files/mounts.h"

namespace ferry::image::local {

class Remounts {
 public:
  Remounts();

  int notice() const { return events_.get(); }  // is readable when update() is due
  void update();                                // asks no disk

  // Marks those as writable that have been so. Any thread may call it.
  void undo(Mounts& mounts) const;

 private:
  Fd table_;
  Fd events_;
  mutable std::mutex mutex_;
  std::set<Mount> once_writable_;  // among those that are still mounted
};

}  // namespace ferry::image::local
