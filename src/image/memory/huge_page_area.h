// Gives a restore target's dense memory huge pages, on a kernel that has them only on advice. They
// take a quarter of the time to fill (journal/lean-path.md).
//
// No call takes MADV_HUGEPAGE back, so the program's own mappings must not get it. Their blocks are
// filled in a separate area that has the advice, and the kernel then moves those pages into place.
#pragma once

#include <memory>

#include "image/memory/page_size_choice.h"
#include "image/memory/ranges.h"
#include "image/trace/tracee.h"

namespace ferry::image {

class HugePageArea {
 public:
  // For those of the blocks that have no page yet. The area is empty if the kernel cannot move
  // pages, as before Linux 6.8, or needs no advice.
  static Result<HugePageArea> map(Tracee& restore_target, const Ranges& dense_blocks);

  bool is_empty() const { return blocks_.empty(); }

  // As RemoteMemory::scatter(), but to the area where that stands in. Any thread may call this.
  Result<> scatter(const RemoteMemory& memory, const Ranges& ranges, ByteView bytes) const;

  // Unmaps the area, after moving the blocks that have been written.
  Result<> move_into_place(Tracee& restore_target) const;

 private:
  struct Move {
    Address from = 0;
    Range to;
  };

  // The first write to a block decides whether it is filled in the area or in its own place.
  struct Place {
    std::once_flag decided;
    Address start = 0;
  };

  Address place_of(const RemoteMemory& memory, Address block) const;
  Range range() const;
  Result<std::vector<Move>> moves_left(int pid) const;
  Result<> move_pages(Tracee& restore_target) const;
  Result<> copy_pages_left(Tracee& restore_target) const;

  std::vector<Address> blocks_;        // ascending, and in the order in which the area has them
  mutable std::vector<Place> places_;  // for each of blocks_
  std::unique_ptr<PageSizeChoice> choice_ = std::make_unique<PageSizeChoice>();
  Address start_ = 0;
  int userfaults_ = -1;  // a descriptor of the restore target
};

}  // namespace ferry::image
