#include "image/memory/changed_pages.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <array>

namespace ferry::image {
namespace {

// PAGEMAP_SCAN, which the headers of older systems lack.
struct ScanRequest {
  std::uint64_t size = sizeof(ScanRequest);
  std::uint64_t flags, start, end, walk_end, regions, region_count, pages_max;
  std::uint64_t inverted, required, any_of, reported;
};
struct ScanRegion {
  std::uint64_t start, end, categories;
};
constexpr unsigned long pagemap_scan = _IOWR('f', 16, ScanRequest);
constexpr std::uint64_t is_file = 1 << 2, is_present = 1 << 3, is_swapped = 1 << 4,
                        is_zero_page = 1 << 5, is_guard = 1 << 8;

// In memory or swap, and neither a file's page nor a guard.
bool is_changed(std::uint64_t entry) {
  return (entry >> 62) != 0 && (entry >> 61 & 1) == 0 && (entry >> 58 & 1) == 0;
}

}  // namespace

void append_page(std::vector<Range>& runs, Address page) {
  if (runs.empty() || runs.back().end() != page) runs.push_back({page, 0});
  runs.back().size += page_bytes;
}

Result<std::vector<Range>> scan_changed_pages(int pagemap, Range& rest) {
  std::array<ScanRegion, 256> regions{};
  long count = -1;
  ScanRequest request{};
  // A kernel that does not know of guard pages rejects their bit.
  for (const std::uint64_t unwanted : {is_file | is_zero_page | is_guard, is_file | is_zero_page}) {
    request = {.start = rest.start,
               .end = rest.end(),
               .regions = reinterpret_cast<std::uintptr_t>(regions.data()),
               .region_count = regions.size(),
               .inverted = unwanted,
               .required = unwanted,
               .any_of = is_present | is_swapped,
               .reported = is_present};
    count = ioctl(pagemap, pagemap_scan, &request);
    if (count >= 0) break;
  }
  if (count < 0) return fail_errno("cannot scan the process's pages");
  std::vector<Range> runs;
  for (const ScanRegion& region : std::span(regions).first(count))
    runs.push_back({region.start, region.end - region.start});
  const Address reached = runs.size() < regions.size() ? rest.end() : runs.back().end();
  rest = {reached, rest.end() - reached};
  return runs;
}

Result<std::vector<Range>> read_changed_pages(int pagemap, Range& rest) {
  std::vector<std::uint64_t> entries(
      std::min<std::uint64_t>(rest.size / page_bytes, 16 * kibibyte));
  const auto size = static_cast<ssize_t>(std::span(entries).size_bytes());
  if (pread(pagemap, entries.data(), size, static_cast<off_t>(rest.start / page_bytes * 8)) !=
      size) {
    return fail("the process has ended");
  }
  std::vector<Range> runs;
  for (const std::uint64_t entry : entries) {
    if (is_changed(entry)) append_page(runs, rest.start);
    rest = {rest.start + page_bytes, rest.size - page_bytes};
  }
  return runs;
}

}  // namespace ferry::image
