// A write to an empty, aligned block of 2 MiB may allocate a transparent huge page. A process that
// uses only part of such blocks would then take several times as much memory at the destination.
// A block that already has a page table gets small pages, so the destination makes those first.
#pragma once

#include "image/memory/mappings.h"
#include "image/trace/calls.h"
#include "image/trace/tracee.h"

namespace ferry::image {

// The blocks of anonymous memory that hold some of the pages that are to be sent.
struct Blocks {
  Ranges sparse;  // that `pages` and `sent` together do not fill
  Ranges dense;   // that `pages` fill, and that may get huge pages: see huge_page_area.h
};
Blocks classify_blocks(int pid, const Layout& layout, const Ranges& pages, const Ranges& sent = {});

// `setting` is from PR_GET_THP_DISABLE.
void restore_huge_page_setting(Calls& calls, std::uint64_t setting);

// Call this before the blocks' pages are written. It changes no contents and no flags.
Result<> make_page_tables(Tracee& restore_target, const Ranges& blocks);

}  // namespace ferry::image
