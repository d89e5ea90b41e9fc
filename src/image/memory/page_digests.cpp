#include "image/memory/page_digests.h"

#include <algorithm>

#include "base/random.h"
#include "image/scanner/job.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

constexpr std::array<std::byte, page_bytes> page_of_zeros{};

}  // namespace

bool is_zero(ByteView page) {
  return std::memcmp(page.data(), page_of_zeros.data(), page_bytes) == 0;
}

PageDigests::PageDigests(Ranges pages) : pages_(std::move(pages)), seed_(random_number()) {
  digest_of_zeros_ = wide_digest_of(page_of_zeros, seed_);
  entries_.reserve(size_of(pages_) / page_bytes);
  for (const Range& run : pages_) {
    for (Address page = run.start; page < run.end(); page += page_bytes) entries_.push_back({page});
  }
}

PageDigests PageDigests::of_unknown_pages(Ranges pages) {
  PageDigests digests(std::move(pages));
  for (Entry& entry : digests.entries_) entry.filled = true;
  return digests;
}

std::span<PageDigests::Entry> PageDigests::entries(Range range) {
  return {std::ranges::lower_bound(entries_, range.start, {}, &Entry::page),
          std::ranges::lower_bound(entries_, range.end(), {}, &Entry::page)};
}

PageDigests::Entries PageDigests::entries_in(const Ranges& pages) {
  Entries found;
  for (const Range& run : pages) {
    for (Entry& entry : entries(run)) found.push_back(&entry);
  }
  return found;
}

Ranges PageDigests::unwatched_in(const Ranges& pages) {
  Ranges unwatched;
  for (const Range& run : pages) {
    for (const Entry& entry : entries(run)) {
      if (!entry.watched) append_page(unwatched, entry.page);
    }
  }
  return unwatched;
}

bool PageDigests::holds(const Entry& entry, ByteView contents) const {
  return entry.filled ? wide_digest_of(contents, seed_) == entry.digest : is_zero(contents);
}

PageDigests::Digest PageDigests::digest_of(Range block) {
  Digest digest{};
  for (const Entry& entry : entries(block))
    digest = scanner::with_next_page(digest, entry.filled ? entry.digest : digest_of_zeros_);
  return digest;
}

bool PageDigests::update(Entry& entry, ByteView contents) const {
  if (!entry.filled && is_zero(contents)) return false;
  const Digest digest = wide_digest_of(contents, seed_);
  if (entry.filled && digest == entry.digest) return false;
  entry.digest = digest;
  entry.filled = true;
  return true;
}

bool PageDigests::update(Address page, ByteView contents, bool starts_as_zeros) {
  const auto entry = std::ranges::lower_bound(entries_, page, {}, &Entry::page);
  if (entry != entries_.end() && entry->page == page && entry->filled)
    return update(*entry, contents);
  return !starts_as_zeros || !is_zero(contents);
}

void PageDigests::keep_only(const Ranges& kept) {
  for (const Range& lost : difference(pages_, kept)) {
    for (Entry& entry : entries(lost)) entry = {entry.page};
  }
  pages_ = intersection(pages_, kept);
}

}  // namespace ferry::image
