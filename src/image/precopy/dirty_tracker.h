// Has the kernel record which pages a running process writes, by an asynchronous userfaultfd (Linux
// 6.7). The first write to a protected page costs the process half a microsecond.
//
// A page that is still protected has had no write through the page tables, and no new pin for
// writing. Whatever drops or replaces a page drops its protection too. But a pin that is older than
// the protection lets a device or another process write unseen: pin_probe.h rules that out.
#pragma once

#include <functional>

#include "image/memory/ranges.h"
#include "image/trace/userfaults.h"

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
