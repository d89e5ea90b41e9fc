// Gives a restore target's dense memory huge pages, on a kernel that has them only on advice. They
// take a quarter of the time to fill (journal/lean-path.md).
//
// No call takes MADV_HUGEPAGE back, so the program's own mappings must not get it. Their blocks are
// filled in a separate area that has the advice, and the kernel then moves those pages into place.
#pragma once

#include "image/memory/ranges.h"
#include "image/trace/tracee.h"

namespace ferry::image {

class HugePageArea {
 public:
  // For those of the blocks that have no page yet. The area is empty if the kernel cannot move
  // pages, as before Linux 6.8, or needs no advice.
  static Result<HugePageArea> map(Tracee& restore_target, const Ranges& dense_blocks);

  bool is_empty() const { return blocks_.empty(); }

  // Where to write these bytes, in their order. Any thread may call this.
  std::vector<Range> places_of(const Ranges& bytes) const;

  // Unmaps the area, after moving the blocks that have been written.
  Result<> move_into_place(Tracee& restore_target) const;

 private:
  struct Move {
    Address from = 0;
    Range to;
  };

  Range range() const;
  Result<std::vector<Move>> moves_left(int pid) const;
  Result<> move_pages(Tracee& restore_target) const;
  Result<> copy_pages_left(Tracee& restore_target) const;

  std::vector<Address> blocks_;  // ascending, and in the order in which the area has them
  Address start_ = 0;
  int userfaults_ = -1;  // a descriptor of the restore target
};

}  // namespace ferry::image
