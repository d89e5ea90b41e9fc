// The roots of a store whose copies have never held a file. The group can do without such a root
// if its disk fails, which nobody could learn by asking that disk.
#pragma once

#include "image/local/unused_disks.h"

namespace ferry::image::local {

class EmptyCopies {
 public:
  // While the ranks are frozen. It does nothing for a root that has been used.
  void watch(const StoredRoot& root);

  bool is_still_empty(const StoredRoot& root) const;  // asks no disk
  bool has_failed(const StoredRoot& root) const;      // it is still empty, and does not answer

 private:
  UnusedDisks copies_;  // each counts as a disk
};

}  // namespace ferry::image::local
