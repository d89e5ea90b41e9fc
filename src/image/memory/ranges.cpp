#include "image/memory/ranges.h"

#include <algorithm>

namespace ferry::image {
namespace {

std::span<const Range> overlapping(const Ranges& ranges, Range range) {
  const auto first = std::ranges::upper_bound(ranges, range.start, {}, &Range::end);
  return {first, std::ranges::lower_bound(first, ranges.end(), range.end(), {}, &Range::start)};
}

void append_between(Ranges& ranges, Address start, Address end) {
  if (start < end) append(ranges, {start, end - start});
}

}  // namespace

void append(Ranges& ranges, Range range) {
  if (ranges.empty() || ranges.back().end() != range.start) ranges.push_back({range.start, 0});
  ranges.back().size += range.size;
}

Ranges intersection(const Ranges& first, const Ranges& second) {
  Ranges common;
  for (const Range& range : first) {
    for (const Range& other : overlapping(second, range)) {
      append_between(common, std::max(range.start, other.start),
                     std::min(range.end(), other.end()));
    }
  }
  return common;
}

Ranges union_of(std::vector<Range> ranges, const std::vector<Range>& more) {
  ranges.insert(ranges.end(), more.begin(), more.end());
  std::ranges::sort(ranges, {}, &Range::start);
  Ranges all;
  for (const Range& range : ranges)
    append_between(all, std::max(range.start, all.empty() ? 0 : all.back().end()), range.end());
  return all;
}

Ranges difference(const Ranges& all, const Ranges& removed) {
  Ranges rest;
  for (const Range& range : all) {
    Address next = range.start;
    for (const Range& gap : overlapping(removed, range)) {
      append_between(rest, next, gap.start);
      next = gap.end();
    }
    append_between(rest, next, range.end());
  }
  return rest;
}

std::vector<Ranges> cut_into_batches(const Ranges& pages, std::uint64_t bytes_max) {
  std::vector<Ranges> batches;
  std::uint64_t room = 0;
  for (Range run : pages) {
    while (run.size > 0) {
      if (room == 0) {
        batches.emplace_back();
        room = bytes_max;
      }
      const std::uint64_t size = std::min(room, run.size);
      batches.back().push_back({run.start, size});
      run = {run.start + size, run.size - size};
      room -= size;
    }
  }
  return batches;
}

std::uint64_t size_of(const Ranges& ranges) {
  std::uint64_t size = 0;
  for (const Range& range : ranges) size += range.size;
  return size;
}

Ranges whole_blocks_in(const Ranges& pages) {
  Ranges blocks;
  for (const Range& run : pages)
    append_between(blocks, block_of(run.start + huge_page_bytes - 1).start,
                   block_of(run.end()).start);
  return blocks;
}

std::vector<Ranges> pieces_of(const Ranges& pages) {
  std::vector<Ranges> pieces;
  for (const Range& run : pages) {
    for (Address at = run.start; at < run.end(); at = pieces.back().back().end()) {
      const Address start = at - at % huge_page_bytes;
      if (pieces.empty() || pieces.back().front().start < start) pieces.emplace_back();
      pieces.back().push_back({at, std::min(run.end(), start + huge_page_bytes) - at});
    }
  }
  return pieces;
}

}  // namespace ferry::image
