#include "image/memory/changed_pages.h"

#include "image/memory/page_scan.h"
#include "image/trace/pagemap.h"

namespace ferry::image {
namespace {

using pagemap_entry::is_changed;
using pagemap_entry::is_exclusive;
using pagemap_entry::is_present;

template <class Predicate>
Result<Ranges> read_pagemap(int pagemap, Range range, Predicate is_wanted) {
  Ranges runs;
  FERRY_TRY(pagemap_entry::for_each(pagemap, range, [&](Address page, std::uint64_t entry) {
    if (is_wanted(entry)) append_page(runs, page);
  }));
  return runs;
}

Result<Ranges> scan_pagemap(int pagemap, Range range, Backing backing) {
  PageQuery query{.none_of = page_is::zero_page | page_is::guard,
                  .any_of = page_is::present | page_is::swapped};
  if (backing == Backing::file) query.none_of |= page_is::file;
  if (auto found = scan_pages(pagemap, range, query)) return found;
  query.none_of &= ~page_is::guard;  // a kernel without guard pages rejects this bit
  return scan_pages(pagemap, range, query);
}

}  // namespace

Result<Ranges> changed_pages(int pagemap, const Ranges& within, Backing backing,
                             Doubtful doubtful) {
  const auto is_wanted = [&](std::uint64_t entry) {
    return is_changed(entry) && (doubtful == Doubtful::included || is_exclusive(entry));
  };
  Ranges pages;
  for (const Range& range : within) {
    auto found = scan_pagemap(pagemap, range, backing);
    if (!found) found = read_pagemap(pagemap, range, is_wanted);
    for (const Range& run : FERRY_TRY(std::move(found))) append(pages, run);
  }
  return pages;
}

Result<Ranges> resident_pages(int pagemap, const Ranges& pages) {
  Ranges resident;
  for (const Range& span : bridging_gaps(pages)) {
    auto found =
        scan_pages(pagemap, span, {.all_of = page_is::present, .none_of = page_is::zero_page});
    if (!found) found = read_pagemap(pagemap, span, is_present);
    for (const Range& run : FERRY_TRY(std::move(found))) append(resident, run);
  }
  return intersection(pages, resident);
}

Result<Ranges> shared_anonymous_pages(int pagemap, const Ranges& pages) {
  const auto is_shared = [](std::uint64_t entry) {
    return is_present(entry) && is_changed(entry) && !is_exclusive(entry);
  };
  Ranges shared;
  for (const Range& span : bridging_gaps(pages)) {
    for (const Range& run : FERRY_TRY(read_pagemap(pagemap, span, is_shared))) append(shared, run);
  }
  return intersection(pages, shared);
}

Result<Ranges> scan_changed_pages(int pagemap, Range range) {
  return scan_pagemap(pagemap, range, Backing::file);
}

Result<Ranges> read_changed_pages(int pagemap, Range range) {
  return read_pagemap(pagemap, range, is_changed);
}

}  // namespace ferry::image
