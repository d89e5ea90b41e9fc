// The kernel's PAGEMAP_SCAN, since Linux 6.7: finds pages by their kind, and skips empty address
// space at no cost.
#pragma once

#include "image/memory/ranges.h"

namespace ferry::image {

namespace page_is {
constexpr std::uint64_t tracked = 1 << 0, written = 1 << 1, file = 1 << 2, present = 1 << 3,
                        swapped = 1 << 4, zero_page = 1 << 5, guard = 1 << 8;
}

struct PageQuery {
  std::uint64_t all_of = 0;
  std::uint64_t none_of = 0;
  std::uint64_t any_of = 0;
  bool protect = false;  // atomically marks the pages that are found as not written
};

Result<Ranges> scan_pages(int pagemap, Range range, PageQuery query);

// Spans that cover the pages. To scan a small gap takes less time than another call.
Ranges bridging_gaps(const Ranges& pages);

}  // namespace ferry::image
