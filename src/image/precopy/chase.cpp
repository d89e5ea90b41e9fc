#include "image/precopy/chase.h"

#include "base/catching.h"
#include "base/kernel_time.h"
#include "base/timeouts/chase.h"

namespace ferry::image {
namespace {

// A sender that has work, or that takes its time from a rank, spends one part in so many on looks.
constexpr int busy_time_per_look = 16;
constexpr int idle_time_per_look = 3;

// The samples of a clean piece lie this many pages apart, so that in time they find any write.
constexpr std::size_t sample_stride = 521;

std::vector<std::uint64_t> sizes_of_pieces(const Ranges& pages) {
  std::vector<std::uint64_t> sizes;
  for (const Ranges& piece : pieces_of(pages)) sizes.push_back(size_of(piece));
  return sizes;
}

}  // namespace

// A piece's first sample is its last page, which a sweep writes as it leaves the piece.
Chase::Chase(Precopy& precopy, bool shares_cpus)
    : precopy_(precopy),
      shares_cpus_(shares_cpus),
      order_(sizes_of_pieces(precopy.pages()),
             shares_cpus ? timeouts::chase_patience_on_shared_cpus : timeouts::chase_patience,
             Clock::now()) {
  for (Ranges& pages : pieces_of(precopy.pages())) {
    const auto entries = precopy.page_digests().entries(
        {pages.front().start, pages.back().end() - pages.front().start});
    pieces_.push_back({std::move(pages), entries, entries.size() - 1});
    has_changed(pieces_.back(), ChaseOrder::State::dirty);
  }
  looked_at_ = Clock::now();
}

Result<> Chase::send_round(Streams streams, PrecopyProgress& progress) {
  order_.begin_round();
  is_round_over_ = false;
  progress.unsent_bytes = order_.dirty_bytes();
  const auto send = [&](PageSender& sender, std::size_t stream) -> Result<> {
    const Result<> sent = catching([&] { return follow(sender, stream, progress); });
    std::unique_lock lock(mutex_);
    is_round_over_ = true;
    lock.unlock();
    has_looked_.notify_all();
    FERRY_TRY(sent);
    return prefault_unsent(sender, stream, progress);
  };
  FERRY_TRY(send_on_each(streams, PageSender::Compression::never, send));
  is_first_round_ = false;
  return {};
}

Result<> Chase::follow(PageSender& sender, std::size_t stream, PrecopyProgress& progress) {
  std::unique_lock lock(mutex_);
  const auto next_look = [&](bool is_busy) {
    const int factor = is_busy || shares_cpus_ ? busy_time_per_look : idle_time_per_look;
    return looked_at_ + std::max(timeouts::chase_look_interval, factor * look_time_);
  };
  for (bool is_busy = false; !is_round_over_ && !progress.cut_short;) {
    if (!is_looking_ && Clock::now() >= next_look(is_busy)) {
      look(lock);
      report(progress);
      continue;
    }
    const std::optional<std::size_t> piece = order_.take(stream);
    is_busy = piece.has_value();
    if (!piece) {
      has_looked_.wait_for(lock, timeouts::chase_poll_interval);
      continue;
    }
    lock.unlock();
    FERRY_TRY(
        precopy_.send(sender, precopy_.page_digests().entries_in(pieces_[*piece].pages), progress));
    lock.lock();
    order_.on_sent(*piece);
  }
  return {};
}

// The freeze then need not wait while the destination allocates them.
Result<> Chase::prefault_unsent(PageSender& sender, std::size_t stream,
                                const PrecopyProgress& progress) {
  while (is_first_round_ && !progress.cut_short) {
    std::unique_lock lock(mutex_);
    const std::optional<std::size_t> piece = order_.claim_unsent(stream);
    lock.unlock();
    if (!piece) break;
    FERRY_TRY(precopy_.prefault(sender, pieces_[*piece].pages));
  }
  return {};
}

// The other streams go on sending meanwhile. None takes a clean piece, so its digests stay.
void Chase::look(std::unique_lock<std::mutex>& lock) {
  std::vector<ChaseOrder::State> states(pieces_.size());
  for (std::size_t i = 0; i < states.size(); ++i) states[i] = order_.state_of(i);
  std::vector<std::size_t> written;
  written.reserve(states.size());
  is_looking_ = true;
  lock.unlock();
  const Duration began = read_clock(CLOCK_THREAD_CPUTIME_ID);
  for (std::size_t i = 0; i < states.size(); ++i) {
    if (has_changed(pieces_[i], states[i])) written.push_back(i);
  }
  lock.lock();
  is_looking_ = false;
  looked_at_ = Clock::now();
  order_.on_look(written, looked_at_);
  look_time_ = read_clock(CLOCK_THREAD_CPUTIME_ID) - began;
  has_looked_.notify_all();
}

bool Chase::has_changed(Piece& piece, ChaseOrder::State state) const {
  std::array<std::byte, page_bytes> contents;
  const PageDigests::Entry& entry = piece.entries[piece.sample];
  if (state == ChaseOrder::State::on_its_way || !precopy_.memory().read(entry.page, contents))
    return false;
  if (state == ChaseOrder::State::clean && precopy_.page_digests().holds(entry, contents)) {
    piece.sample = (piece.sample + sample_stride) % piece.entries.size();
    return false;
  }
  const std::uint64_t digest = digest_of(contents);
  return std::exchange(piece.sample_digest, digest) != digest || state == ChaseOrder::State::clean;
}

void Chase::report(PrecopyProgress& progress) {
  progress.unsent_bytes = order_.dirty_bytes();
  progress.hot_bytes = order_.hot_bytes();
  progress.written_bytes_per_second = order_.written_bytes_per_second();
  progress.sent_bytes_per_second = order_.sent_bytes_per_second();
  if (!order_.is_time_to_freeze()) return;
  if (!is_first_round_) progress.has_caught_up = true;
  is_round_over_ |= is_first_round_ || !progress.chases_until_cut_short;
}

Ranges Chase::seemingly_unchanged() {
  std::unique_lock lock(mutex_);
  look(lock);
  Ranges pages;
  for (std::size_t i = 0; i < pieces_.size(); ++i) {
    if (order_.state_of(i) != ChaseOrder::State::clean) continue;
    for (const Range& run : pieces_[i].pages) append(pages, run);
  }
  return pages;
}

}  // namespace ferry::image
