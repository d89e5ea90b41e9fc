#include "image/precopy/precopy.h"

#include <thread>

namespace ferry::image {
namespace {

constexpr std::size_t glimpse_bytes = 64;
constexpr Duration between_glimpses = 250ms;
constexpr std::uint32_t rounds_max = 5;

// So little takes less time in the freeze than the freeze's other steps.
constexpr std::uint64_t negligible_bytes = mebibyte;

// At another place in each page, so that no stride of the program's escapes all glimpses.
Range glimpsed_part(Address page) {
  return {page + page / page_bytes * 37 * glimpse_bytes % page_bytes, glimpse_bytes};
}

// Protecting a part of a huge page would split it, so a round takes memory in these pieces.
Ranges pieces_around(const Ranges& pages) {
  constexpr std::uint64_t huge_page_bytes = 2 * mebibyte;
  Ranges pieces;
  for (const Range& run : pages) {
    for (Address at = run.start - run.start % huge_page_bytes; at < run.end();
         at += huge_page_bytes) {
      if (pieces.empty() || pieces.back().start != at) pieces.push_back({at, huge_page_bytes});
    }
  }
  return pieces;
}

std::vector<Precopy::Batch> batches_of(Precopy::Batch entries) {
  std::vector<Precopy::Batch> batches;
  for (; !entries.empty(); entries = entries.subspan(batches.back().size()))
    batches.push_back(entries.first(std::min(entries.size(), batch_pages_max)));
  return batches;
}

Ranges pages_of(Precopy::Batch entries) {
  Ranges pages;
  for (const Ledger::Entry* entry : entries) append_page(pages, entry->page);
  return pages;
}

}  // namespace

Precopy::Precopy(RemoteMemory memory, Ranges pages, std::optional<WriteTracker> tracker)
    : memory_(std::move(memory)), ledger_(std::move(pages)), tracker_(std::move(tracker)) {}

Result<> Precopy::send_round(Streams streams, Headway& headway) {
  const Ranges unsettled = find_unsettled();
  const Ranges pieces = pieces_around(unsettled);
  const Instant began = Clock::now();
  headway.unsent_bytes = size_of(unsettled);
  for (const Range& piece : pieces) take_glimpses(unsettled_in(piece, unsettled));
  std::this_thread::sleep_until(began + between_glimpses);
  FERRY_TRY(send_batches(streams, PageSender::Packing::never, pieces.size(),
                         [&](PageSender& sender, std::size_t piece) {
                           if (headway.cut_short) return Result<>();
                           return send_steady(sender, unsettled_in(pieces[piece], unsettled),
                                              headway);
                         }));
  watched_ = ledger_.watched();
  const std::uint64_t left = size_of(find_unsettled());
  if (tracker_) headway.unsent_bytes = left;
  another_round_pays_ = ++rounds_ < rounds_max && !headway.cut_short && left > negligible_bytes &&
                        left < size_of(unsettled) / 3;
  return {};
}

Ranges Precopy::find_unsettled() const {
  return tracker_ ? difference(ledger_.pages(), tracker_->unwritten(watched_)) : ledger_.pages();
}

Ranges Precopy::settled() const {
  if (!tracker_ || tracker_->may_have_missed_writes()) return {};
  return intersection(tracker_->unwritten(watched_), ledger_.pages());
}

Precopy::Entries Precopy::unsettled_in(Range piece, const Ranges& unsettled) {
  Entries entries;
  for (const Range& run : intersection({piece}, unsettled)) {
    for (Ledger::Entry& entry : ledger_.entries(run)) entries.push_back(&entry);
  }
  return entries;
}

// Returns the entries whose glimpse has not changed. There are none if a page has been unmapped.
Precopy::Entries Precopy::take_glimpses(const Entries& entries) const {
  Ranges parts;
  for (const Ledger::Entry* entry : entries) parts.push_back(glimpsed_part(entry->page));
  Bytes bytes(entries.size() * glimpse_bytes);
  if (!memory_.gather(parts, bytes)) return {};
  Entries steady;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const auto glimpse =
        static_cast<std::uint32_t>(digest_of({&bytes[i * glimpse_bytes], glimpse_bytes}));
    if (std::exchange(entries[i]->glimpse, glimpse) == glimpse) steady.push_back(entries[i]);
  }
  return steady;
}

Result<> Precopy::send_steady(PageSender& sender, const Entries& entries, Headway& headway) {
  const Entries steady = take_glimpses(entries);
  watch(steady);
  for (const Batch batch : batches_of(steady)) FERRY_TRY(send_batch(sender, batch));
  headway.unsent_bytes -= steady.size() * page_bytes;
  Entries empty;
  std::ranges::copy_if(entries, std::back_inserter(empty),
                       [&](const Ledger::Entry* entry) { return rounds_ == 0 && !entry->filled; });
  for (const Batch batch : batches_of(empty)) FERRY_TRY(sender.prefault(pages_of(batch)));
  return {};
}

// Leaves out a batch of which a page has just been unmapped.
Result<> Precopy::send_batch(PageSender& sender, Batch batch) {
  const Ranges pages = pages_of(batch);
  if (!sender.read(memory_, pages)) return {};
  auto next = batch.begin();
  return sender.send(pages, [&](Address, ByteView contents) {
    Ledger::Entry& entry = **next++;
    entry.watched = true;
    return ledger_.update(entry, contents);
  });
}

// One call for their whole span, as each interrupts the process's cores. That hides earlier writes
// to the pages in between, which therefore stop being watched.
void Precopy::watch(const Entries& entries) {
  if (!tracker_ || entries.empty()) return;
  const Address start = entries.front()->page;
  const Range span{start, entries.back()->page + page_bytes - start};
  for (const Range& written : tracker_->protect(span).value_or(Ranges{span})) {
    for (Ledger::Entry& entry : ledger_.entries(written)) entry.watched = false;
  }
}

}  // namespace ferry::image
