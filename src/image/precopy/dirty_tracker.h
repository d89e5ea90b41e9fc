// Has the kernel record which pages a running process writes, by an asynchronous userfaultfd (Linux
// 6.7). The first write to a protected page costs the process half a microsecond.
//
// Tracking tells which pages are worth sending again, and never proves that a page is unchanged. A
// device, a file server or another process writes to a pinned page without a fault, and the kernel
// does not show which pages are pinned.
#pragma once

#include <functional>

#include "image/memory/ranges.h"
#include "image/trace/tracee.h"

namespace ferry::image {

class DirtyTracker {
 public:
  // Starts tracking the mappings that overlap `ranges`, in a stopped process. Destroying the
  // tracker ends the tracking.
  static Result<DirtyTracker> start(Tracee& tracee, int pidfd, const Ranges& ranges);

  // Returns the pages that were not protected before.
  Result<Ranges> protect(Range range) const;

  // Those of the pages that are still protected.
  Ranges unwritten(const Ranges& pages) const;

  // Calls `work` while a page of the stopped process is split off as a mapping of its own, if the
  // page is tracked. The page counts as written afterwards.
  void with_split_off(Range page, const std::function<void()>& work) const;

 private:
  Fd userfaults_;
  Fd pagemap_;
};

}  // namespace ferry::image
