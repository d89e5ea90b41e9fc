#include "image/precopy/precopy.h"

#include <algorithm>

#include "base/check.h"

namespace ferry::image {
namespace {

// Less than this takes less time in the freeze than the freeze's other steps.
constexpr std::uint64_t negligible_bytes = mebibyte;

// If a closing round gains nothing, the faults on this much memory cost the process a few
// milliseconds.
constexpr std::uint64_t closing_bytes_max = 32 * mebibyte;

// The freeze reads less than this as quickly as the process can be stopped for a pin probe.
constexpr std::uint64_t probed_bytes_min = 24 * mebibyte;

using Batch = std::span<PageDigests::Entry* const>;

std::vector<Batch> batches_of(Batch entries) {
  std::vector<Batch> batches;
  for (; !entries.empty(); entries = entries.subspan(batches.back().size()))
    batches.push_back(entries.first(std::min(entries.size(), batch_pages_max)));
  return batches;
}

Ranges pages_of(Batch entries) {
  Ranges pages;
  for (const PageDigests::Entry* entry : entries) append_page(pages, entry->page);
  return pages;
}

Range span_of(const Ranges& pages) {
  return {pages.front().start, pages.back().end() - pages.front().start};
}

// All that a round for these pages may protect.
Ranges spans_of_pieces(const Ranges& pages) {
  Ranges spans;
  for (const Ranges& piece : pieces_of(pages)) append(spans, span_of(piece));
  return spans;
}

}  // namespace

Precopy::Precopy(RemoteMemory memory, Ranges pages, std::optional<DirtyTracker> tracker)
    : memory_(std::move(memory)),
      page_digests_(std::move(pages)),
      tracker_(std::move(tracker)),
      unsettled_(page_digests_.pages()),
      unwatched_(page_digests_.pages()) {}

Result<> Precopy::send_round(Streams streams, PrecopyProgress& precopy_progress) {
  precopy_progress.unsent_bytes = size_of(unsettled_);
  if (!closing_ && !sampler_) sampler_.emplace(memory_, page_digests_, unsettled_);
  if (sampler_ && sampler_->needs_another_look() && !precopy_progress.cut_short)
    return look_again(streams, precopy_progress);
  FERRY_TRY(closing_ ? send_written(streams, precopy_progress)
                     : send_clean(streams, precopy_progress));
  update_exactly_tracked();
  sampler_.reset();
  ++passes_;
  update_progress(precopy_progress);
  return {};
}

Result<> Precopy::look_again(Streams streams, PrecopyProgress& precopy_progress) {
  const std::vector<Ranges> dirty = cut_into_batches(sampler_->look_again(), prefault_bytes_max);
  for (const Ranges& batch : dirty) precopy_progress.hot_bytes += passes_ == 0 ? size_of(batch) : 0;
  return send_batches(streams, PageSender::Compression::never, dirty.size(),
                      [&](PageSender& sender, std::size_t part) {
                        return precopy_progress.cut_short ? Result<>()
                                                          : prefault(sender, dirty[part]);
                      });
}

Result<> Precopy::send_clean(Streams streams, PrecopyProgress& precopy_progress) {
  const auto send_piece = [&](PageSender& sender, std::size_t piece) -> Result<> {
    if (precopy_progress.cut_short) return {};
    const PageDigests::Entries clean = sampler_->clean_in(piece);
    watch(clean);
    FERRY_TRY(send(sender, clean, precopy_progress));
    precopy_progress.unsent_bytes -= clean.size() * page_bytes;
    return prefault(sender, sampler_->pages_in(piece));
  };
  return send_batches(streams, PageSender::Compression::never, sampler_->piece_count(), send_piece);
}

Result<> Precopy::send_written(Streams streams, const PrecopyProgress& precopy_progress) {
  const std::vector<Ranges> pieces = pieces_of(unsettled_);
  const auto send_piece = [&](PageSender& sender, std::size_t piece) -> Result<> {
    if (precopy_progress.cut_short) return {};
    PageDigests::Entries entries = page_digests_.entries_in({span_of(pieces[piece])});
    watch(entries);
    std::erase_if(entries, [](const PageDigests::Entry* entry) { return entry->watched; });
    return send(sender, entries, precopy_progress);
  };
  return send_batches(streams, PageSender::Compression::never, pieces.size(), send_piece);
}

// A closing round scans only the memory that it has worked on. Otherwise scanning would take longer
// than sending.
void Precopy::update_progress(PrecopyProgress& precopy_progress) {
  another_round_pays_ = false;
  if (!tracker_) return;
  const std::uint64_t before = size_of(unsettled_);
  const Ranges worked_on = intersection(spans_of_pieces(unsettled_), page_digests_.pages());
  unwatched_ = page_digests_.unwatched_in(worked_on);
  const Ranges& scope = closing_ ? worked_on : page_digests_.pages();
  unsettled_ = difference(scope, tracker_->unwritten(difference(scope, unwatched_)));
  const std::uint64_t left = size_of(unsettled_);
  precopy_progress.unsent_bytes = left;
  precopy_progress.unchanged_bytes = size_of(difference(exactly_tracked_, unsettled_));
  another_round_pays_ = !precopy_progress.cut_short && left > negligible_bytes &&
                        left < (closing_ ? 2 : 1) * before / 3;
  closing_ = left <= closing_bytes_max;
}

Ranges Precopy::seemingly_unchanged() const {
  if (!tracker_) return {};
  return tracker_->unwritten(difference(page_digests_.pages(), unwatched_));
}

Ranges Precopy::unchanged() const {
  FERRY_CHECK(newly_protected_.empty());
  return tracker_ ? tracker_->unwritten(exactly_tracked_) : Ranges();
}

Ranges Precopy::protect_clean_pages() {
  Ranges pages = sampler_->clean_pages();
  if (size_of(pages) < probed_bytes_min) return {};
  for (const Range& span : spans_of_pieces(pages)) protect(span);
  update_exactly_tracked();
  return pages;
}

void Precopy::update_exactly_tracked() {
  if (!unpinned_.empty())
    exactly_tracked_ = difference(unpinned_, page_digests_.unwatched_in(unpinned_));
  unpinned_.clear();
  exactly_tracked_ = difference(exactly_tracked_, union_of(std::exchange(newly_protected_, {})));
}

// Skips a batch if one of its pages has just been unmapped.
Result<> Precopy::send(PageSender& sender, const PageDigests::Entries& entries,
                       const PrecopyProgress& precopy_progress) {
  for (const Batch batch : batches_of(entries)) {
    if (precopy_progress.cut_short) break;
    const Ranges pages = pages_of(batch);
    if (!sender.read(memory_, pages)) continue;
    auto next = batch.begin();
    FERRY_TRY(sender.send(pages, [&](Address, ByteView contents) {
      PageDigests::Entry& entry = **next++;
      entry.watched = true;
      return page_digests_.update(entry, contents);
    }));
  }
  return {};
}

Result<> Precopy::prefault(PageSender& sender, const Ranges& pages) {
  if (passes_ > 0) return {};
  PageDigests::Entries empty = page_digests_.entries_in(pages);
  std::erase_if(empty, [](const PageDigests::Entry* entry) { return entry->filled; });
  return sender.prefault(memory_, pages_of(empty));
}

// Protects the whole span of the entries with one call, because each call interrupts the process's
// cores. That hides earlier writes to the pages in between, so those pages are no longer watched.
void Precopy::watch(const PageDigests::Entries& entries) {
  if (!tracker_ || entries.empty()) return;
  const Address start = entries.front()->page;
  protect({start, entries.back()->page + page_bytes - start});
}

void Precopy::protect(Range span) {
  const Ranges written = tracker_->protect(span).value_or(Ranges{span});
  for (const Range& run : written) {
    for (PageDigests::Entry& entry : page_digests_.entries(run)) entry.watched = false;
  }
  const std::scoped_lock lock(mutex_);
  newly_protected_.insert(newly_protected_.end(), written.begin(), written.end());
}

}  // namespace ferry::image
