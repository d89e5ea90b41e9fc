#include "protocol/output/outlet.h"

#include <bit>

#include "base/check.h"
#include "base/timeouts/job.h"

namespace ferry::protocol::output {
namespace {

constexpr std::uint32_t prompt_ticks = timeouts::prompt / timeouts::output_tick;
constexpr std::uint32_t unfinished_line_ticks = timeouts::unfinished_line / timeouts::output_tick;
constexpr std::uint32_t poll_ticks_max = 8;

std::size_t whole_lines_size(ByteView bytes) {
  return as_text(bytes).rfind('\n') + 1;  // npos + 1 is 0
}

}  // namespace

Outlet::Outlet(StreamId stream, std::uint64_t offset)
    : stream_(stream), acknowledged_(offset), sent_(offset), released_(offset), flushed_(offset) {}

void Outlet::append(ByteView bytes) {
  FERRY_CHECK(bytes.size() <= room());
  if (const std::size_t whole = whole_lines_size(bytes); whole > 0) released_ = end() + whole;
  kept_.insert(kept_.end(), bytes.begin(), bytes.end());
  if (end() - released_ >= chunk_bytes_max) released_ = end();
  if (!bytes.empty()) ticks_without_output_ = 0;
}

void Outlet::flush() {
  released_ = flushed_ = end();
}

std::optional<Chunk> Outlet::next_chunk() {
  if (sent_ == released_) return std::nullopt;
  ByteView bytes = kept().subspan(bytes_in_flight(), released_ - sent_);
  if (bytes.size() > chunk_bytes_max) {
    const std::size_t whole = whole_lines_size(bytes.first(chunk_bytes_max));
    bytes = bytes.first(whole > 0 ? whole : chunk_bytes_max);
  }
  Chunk chunk{{}, stream_, acknowledged_, sent_, Bytes(bytes.begin(), bytes.end())};
  sent_ += bytes.size();
  chunk.line_continues = bytes.back() != std::byte{'\n'} && sent_ != flushed_;
  return chunk;
}

// The receipt may be ahead of sent_, because the rank's previous agent may have sent more.
void Outlet::take(const Receipt& receipt) {
  const std::uint64_t written = std::clamp(receipt.written, acknowledged_, end());
  if (written > acknowledged_) ticks_without_progress_ = 0;
  kept_.erase(kept_.begin(), kept_.begin() + static_cast<std::ptrdiff_t>(written - acknowledged_));
  if (kept_.empty()) kept_.shrink_to_fit();
  acknowledged_ = written;
  sent_ = std::max(written, std::min(sent_, receipt.resend_from.value_or(sent_)));
  released_ = std::max(released_, sent_);
}

void Outlet::rewind() {
  sent_ = acknowledged_;
  ticks_without_progress_ = 0;
}

std::optional<Chunk> Outlet::tick(bool frozen) {
  if (!frozen && awaits_end_of_line()) {
    const auto timeout = stream_.rank == 0 ? prompt_ticks : unfinished_line_ticks;
    if (++ticks_without_output_ > timeout) flush();
  }
  if (bytes_in_flight() == 0) return std::nullopt;
  const std::uint32_t waited = ticks_without_progress_++;
  const bool due = std::has_single_bit(waited) || (waited > 0 && waited % poll_ticks_max == 0);
  if (!due) return std::nullopt;
  return Chunk{.stream = stream_, .acknowledged = acknowledged_, .offset = sent_};
}

}  // namespace ferry::protocol::output
