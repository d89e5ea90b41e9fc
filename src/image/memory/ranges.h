// Sets of addresses, as ranges in ascending order that do not overlap.
#pragma once

#include "image/trace/remote_memory.h"

namespace ferry::image {

constexpr Address user_space_end = 0x7fff'ffff'f000;
constexpr std::uint64_t huge_page_bytes = 2 * mebibyte;

using Ranges = std::vector<Range>;

// Extends the last range if it can.
void append(Ranges& ranges, Range range);
inline void append_page(Ranges& ranges, Address page) {
  append(ranges, {page, page_bytes});
}

Ranges intersection(const Ranges& first, const Ranges& second);
// These ranges may overlap, and come in any order.
Ranges union_of(std::vector<Range> ranges, const std::vector<Range>& more = {});
Ranges difference(const Ranges& all, const Ranges& removed);
std::vector<Ranges> cut_into_batches(const Ranges& pages, std::uint64_t bytes_max);
std::uint64_t size_of(const Ranges& ranges);

// A block is the place of one huge page.
inline Range block_of(Address address) {
  return {address / huge_page_bytes * huge_page_bytes, huge_page_bytes};
}
Ranges whole_blocks_in(const Ranges& pages);
// Divides the pages at the boundaries of huge pages. Protecting a part of a huge page would split
// it.
std::vector<Ranges> pieces_of(const Ranges& pages);

}  // namespace ferry::image
