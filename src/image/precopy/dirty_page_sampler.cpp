#include "image/precopy/dirty_page_sampler.h"

#include <thread>

#include "base/timeouts/image.h"
#include "image/numa/slices.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

constexpr std::size_t sample_bytes = 64;
constexpr std::size_t sample_pages = 16;

// A program that changes this much between two samples sweeps through its memory about as fast as
// its share of a link could send it. The pages that it has not reached yet only seem to be clean.
constexpr std::uint64_t sweeping_bytes = 24 * mebibyte;

// The offset differs from page to page, so that no stride of the program avoids all samples.
Range hashed_part(Address page) {
  return {page + page / page_bytes * 37 * sample_bytes % page_bytes, sample_bytes};
}

// Takes one page from each equal share, at no fixed distance, for the same reason.
PageDigests::Entries sample_of(const PageDigests::Entries& entries) {
  const std::size_t count = std::min(entries.size(), sample_pages);
  PageDigests::Entries sample;
  for (std::size_t share = 0; share < count; ++share) {
    const std::size_t first = share * entries.size() / count;
    const std::size_t size = (share + 1) * entries.size() / count - first;
    sample.push_back(entries[first + digest_of({}, entries[first]->page) % size]);
  }
  return sample;
}

// A piece is sent even if only a quarter of it is clean. A clean page saves the freeze several
// times what a dirty page costs the process.
bool is_worth_sending(std::size_t clean_count, std::size_t sample_size) {
  return clean_count * 4 >= sample_size;
}

}  // namespace

DirtyPageSampler::DirtyPageSampler(const RemoteMemory& memory, PageDigests& page_digests,
                                   const Ranges& pages)
    : memory_(memory), page_digests_(page_digests) {
  for (Ranges& piece : pieces_of(pages)) {
    const PageDigests::Entries sample = sample_of(page_digests_.entries_in(piece));
    take_sample_hashes(sample);
    pieces_.push_back({std::move(piece), sample, sample.size()});
  }
}

Ranges DirtyPageSampler::look_again() {
  constexpr auto interval = timeouts::dirty_sample_interval;
  std::this_thread::sleep_until(next_tick(looked_at_ + interval / 2, interval));
  looked_at_ = Clock::now();
  std::uint64_t changed_bytes = 0;
  Ranges dirty;
  for (Piece& piece : pieces_) {
    if (changes_class(piece)) changed_bytes += size_of(piece.pages);
    if (!piece.clean_sample.empty()) continue;
    for (const Range& run : piece.pages) append(dirty, run);
  }
  std::erase_if(pieces_, [](const Piece& piece) { return piece.clean_sample.empty(); });
  if (changed_bytes >= sweeping_bytes) swept_at_ = looked_at_;
  needs_another_look_ = !pieces_.empty() && looked_at_ - swept_at_ < timeouts::dirty_sampling_min &&
                        looked_at_ - began_ < timeouts::dirty_sampling_max;
  return dirty;
}

bool DirtyPageSampler::changes_class(Piece& piece) {
  piece.clean_sample = take_sample_hashes(piece.clean_sample);
  if (piece.clean_sample.empty()) return true;
  if (piece.clean_sample.size() == piece.sample_size || piece.hashed_in_full) return false;
  take_sample_hashes(page_digests_.entries_in(piece.pages));
  piece.hashed_in_full = true;
  return true;
}

Ranges DirtyPageSampler::clean_pages() const {
  Ranges pages;
  for (const Piece& piece : pieces_) {
    if (!is_worth_sending(piece.clean_sample.size(), piece.sample_size)) continue;
    for (const Range& run : piece.pages) append(pages, run);
  }
  return pages;
}

PageDigests::Entries DirtyPageSampler::clean_in(std::size_t piece) {
  const auto& [pages, sample, sample_size, hashed_in_full] = pieces_[piece];
  if (hashed_in_full) return take_sample_hashes(page_digests_.entries_in(pages));
  if (!is_worth_sending(take_sample_hashes(sample).size(), sample_size)) return {};
  return page_digests_.entries_in(pages);
}

// Returns the entries whose sample hash has not changed. Returns none if a page has been unmapped.
PageDigests::Entries DirtyPageSampler::take_sample_hashes(
    const PageDigests::Entries& entries) const {
  Ranges parts;
  for (const PageDigests::Entry* entry : entries) parts.push_back(hashed_part(entry->page));
  Bytes bytes(entries.size() * sample_bytes);
  if (!memory_.gather(parts, bytes)) return {};
  PageDigests::Entries clean;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const auto sample_hash =
        static_cast<std::uint32_t>(digest_of({&bytes[i * sample_bytes], sample_bytes}));
    if (std::exchange(entries[i]->sample_hash, sample_hash) == sample_hash)
      clean.push_back(entries[i]);
  }
  return clean;
}

}  // namespace ferry::image
