#include "image/precopy/precopy.h"

#include <thread>

namespace ferry::image {
namespace {

constexpr std::size_t glimpse_bytes = 64;
constexpr Duration between_glimpses = 250ms;
constexpr std::uint32_t rounds_max = 5;

// So little takes less time in the freeze than the freeze's other steps.
constexpr std::uint64_t negligible_bytes = mebibyte;

// For the rest of the move, beside its bytes.
constexpr Duration deadline_margin = 1s;

// At another place in each page, so that no stride of the program's escapes all glimpses.
Range glimpsed_part(Address page) {
  return {page + page / page_bytes * 37 * glimpse_bytes % page_bytes, glimpse_bytes};
}

Ranges pages_of(const std::vector<Ledger::Entry*>& entries) {
  Ranges pages;
  for (const Ledger::Entry* entry : entries) append_page(pages, entry->page);
  return pages;
}

}  // namespace

Precopy::Precopy(RemoteMemory memory, Ranges pages, std::optional<WriteTracker> tracker)
    : memory_(std::move(memory)), ledger_(std::move(pages)), tracker_(std::move(tracker)) {}

Result<> Precopy::send_round(Streams streams, const std::atomic<Instant>& due) {
  const Ranges unsettled = find_unsettled();
  const std::size_t batches = (ledger_.entries().size() + batch_pages_max - 1) / batch_pages_max;
  began_ = Clock::now();
  unsettled_bytes_ = size_of(unsettled);
  sent_bytes_ = 0;
  for (std::size_t batch = 0; batch < batches; ++batch)
    take_glimpses(unsettled_in(batch, unsettled));
  std::this_thread::sleep_until(began_ + between_glimpses);
  sending_began_ = Clock::now();
  std::atomic_flag late;
  FERRY_TRY(send_batches(streams, PageSender::Packing::never, batches,
                         [&](PageSender& sender, std::size_t batch) {
                           if (!has_time(due)) late.test_and_set();
                           if (late.test()) return Result<>();
                           return send_steady(sender, unsettled_in(batch, unsettled));
                         }));
  watched_ = ledger_.watched();
  const std::uint64_t left = size_of(find_unsettled());
  another_round_pays_ = ++rounds_ < rounds_max && !late.test() && left > negligible_bytes &&
                        left < unsettled_bytes_ / 3;
  return {};
}

Ranges Precopy::find_unsettled() const {
  return tracker_ ? difference(ledger_.pages(), tracker_->unwritten(watched_)) : ledger_.pages();
}

Ranges Precopy::settled() const {
  if (!tracker_ || tracker_->may_have_missed_writes()) return {};
  return intersection(tracker_->unwritten(watched_), ledger_.pages());
}

// The addresses that two batches span never overlap.
Precopy::Entries Precopy::unsettled_in(std::size_t batch, const Ranges& unsettled) {
  auto all = ledger_.entries().subspan(batch * batch_pages_max);
  all = all.first(std::min(all.size(), batch_pages_max));
  const Range span{all.front().page, all.back().page + page_bytes - all.front().page};
  Entries entries;
  for (const Range& run : intersection({span}, unsettled)) {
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

Result<> Precopy::send_steady(PageSender& sender, const Entries& entries) {
  const Entries steady = take_glimpses(entries);
  const Ranges pages = pages_of(steady);
  watch(steady);
  if (sender.read(memory_, pages)) {
    auto next = steady.begin();
    FERRY_TRY(sender.send(pages, [&](Address, ByteView contents) {
      Ledger::Entry& entry = **next++;
      entry.watched = true;
      const bool needed = ledger_.update(entry, contents);
      if (needed) sent_bytes_ += page_bytes;
      return needed;
    }));
  }
  Entries empty;
  std::ranges::copy_if(entries, std::back_inserter(empty),
                       [&](const Ledger::Entry* entry) { return rounds_ == 0 && !entry->filled; });
  return sender.prefault(pages_of(empty));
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

// Until the link's speed is known, a tenth of the time may be spent.
bool Precopy::has_time(Instant due) const {
  const Instant now = Clock::now();
  const Duration left = due - now;
  const std::uint64_t sent = sent_bytes_;
  if (sent < 32 * mebibyte) return now - began_ < left / 10;
  const double seconds_for_rest = to_seconds(now - sending_began_) *
                                  static_cast<double>(unsettled_bytes_ - sent) /
                                  static_cast<double>(sent);
  return 1.5 * seconds_for_rest < to_seconds(left - deadline_margin);
}

}  // namespace ferry::image
