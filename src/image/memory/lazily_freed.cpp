#include "image/memory/lazily_freed.h"

#include <sys/mman.h>
#include <sys/sysinfo.h>

#include "image/trace/calls.h"

namespace ferry::image {

// Only root can tell the freed pages from the others, which go to the swap if there is any.
bool is_worth_reclaiming(const Mapping& mapping, bool has_swap) {
  constexpr std::uint64_t freed_bytes_min = mebibyte;
  constexpr std::uint64_t parts = 16;
  const std::uint64_t part = mapping.used_bytes / parts;
  return mapping.lazily_freed_bytes >=
         std::max(freed_bytes_min, has_swap ? mapping.used_bytes - part : part);
}

std::vector<Range> worth_reclaiming(const Layout& layout) {
  struct sysinfo host{};
  const bool has_swap = sysinfo(&host) != 0 || host.freeswap > 0;
  std::vector<Range> ranges;
  for (const Mapping& mapping : layout.mappings) {
    if (is_worth_reclaiming(mapping, has_swap)) ranges.push_back(mapping.range);
  }
  return ranges;
}

// A mapping may have been locked or unmapped since it was seen.
Result<> reclaim(Tracee& stopped, const std::vector<Range>& mappings) {
  constexpr int page_out = 21;  // MADV_PAGEOUT, which glibc 2.28 lacks
  if (mappings.empty()) return {};
  Calls calls(stopped);
  for (const auto [start, size] : mappings) calls.attempt(SYS_madvise, start, size, page_out);
  FERRY_TRY(calls.run());
  return {};
}

}  // namespace ferry::image
