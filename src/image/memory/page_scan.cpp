#include "image/memory/page_scan.h"

#include <sys/ioctl.h>

#include <array>

namespace ferry::image {
namespace {

// The headers of older systems lack these.
struct ScanRequest {
  std::uint64_t size = sizeof(ScanRequest);
  std::uint64_t flags, start, end, walk_end, regions, region_count, pages_max;
  std::uint64_t inverted, required, any_of, reported;
};
struct ScanRegion {
  std::uint64_t start, end, categories;
};
constexpr unsigned long pagemap_scan = _IOWR('f', 16, ScanRequest);
constexpr std::uint64_t protect_matching = 1;

// During one call, the process cannot map or unmap anything.
constexpr std::uint64_t pages_in_a_call_max = 16 * kibibyte;

}  // namespace

Result<Ranges> scan_pages(int pagemap, Range range, PageQuery query) {
  std::array<ScanRegion, 256> regions{};
  ScanRequest request{.flags = query.protect ? protect_matching : 0,
                      .start = range.start,
                      .end = range.end(),
                      .regions = reinterpret_cast<std::uintptr_t>(regions.data()),
                      .region_count = regions.size(),
                      .pages_max = pages_in_a_call_max,
                      .inverted = query.none_of,
                      .required = query.all_of | query.none_of,
                      .any_of = query.any_of,
                      .reported = page_is::present};
  Ranges found;
  for (;; request.start = found.back().end()) {
    const long count = ioctl(pagemap, pagemap_scan, &request);
    if (count < 0) return fail_errno("cannot scan the process's pages");
    std::uint64_t pages = 0;
    for (const ScanRegion& region : std::span(regions).first(count)) {
      append(found, {region.start, region.end - region.start});
      pages += (region.end - region.start) / page_bytes;
    }
    const bool cut_short = count == std::ssize(regions) || pages >= pages_in_a_call_max;
    if (!cut_short || found.back().end() == range.end()) return found;
  }
}

Ranges bridging_gaps(const Ranges& pages) {
  Ranges spans;
  for (const Range& run : pages) {
    if (spans.empty() || run.start - spans.back().end() > huge_page_bytes) spans.push_back(run);
    spans.back().size = run.end() - spans.back().start;
  }
  return spans;
}

}  // namespace ferry::image
