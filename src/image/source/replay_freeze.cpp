// From the start of the twin to the comparison in the freeze. replay_source.cpp has the rest.
#include <sys/mman.h>

#include <thread>

#include "base/hang_watch.h"
#include "base/log.h"
#include "base/random.h"
#include "base/timeouts/image.h"
#include "image/memory/pages.h"
#include "image/numa/slices.h"
#include "image/precopy/early_layout.h"
#include "image/source/replay_source.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

using replay::ControlCopy;

// The blocks of `pages` that have the same digest on both sides.
Ranges matching_pages(const Ranges& pages, const BlockDigests& own, const Prediction& prediction) {
  const std::vector<Range> blocks = digest_blocks_of(pages);
  const std::vector<Range> theirs =
      digest_blocks_of(intersection(pages, ranges_of(prediction.layout)));
  Ranges same;
  if (own.size() != blocks.size() || prediction.digests.size() != theirs.size()) return same;
  for (std::size_t i = 0, other = 0; i < blocks.size(); ++i) {
    while (other < theirs.size() && theirs[other].start < blocks[i].start) ++other;
    if (other < theirs.size() && theirs[other].start == blocks[i].start &&
        theirs[other].size == blocks[i].size && prediction.digests[other] == own[i])
      append(same, blocks[i]);
  }
  return same;
}

}  // namespace

void log_unread(int pid, const Ranges& unchanged) {
  if (unchanged.empty()) return;
  log_info("pid {}: {} MiB are unchanged, and the freeze does not read them", pid,
           size_of(unchanged) / mebibyte);
}

Result<> ReplaySource::forward_log_until(const std::function<Result<bool>()>& is_over,
                                         bool is_complete, Duration interval,
                                         Duration interval_max) {
  while (!log_->status().has_ended && !FERRY_TRY(is_over())) {
    const bool has_more = FERRY_TRY(log_->exchange(is_complete));
    progress_.lag = log_->lag();
    if (has_more || log_->status().has_ended) continue;
    const Duration pause = std::clamp(log_->lag() / 16, interval, interval_max);
    std::this_thread::sleep_until(next_tick(Clock::now() + pause - interval, interval));
  }
  progress_.set_failure(log_->status().failure);
  return {};
}

Result<> ReplaySource::forward_log() {
  options_.on_step(ReplayStep::twin_running);
  const PinnedThread pinned(cpu_place_);
  FERRY_TRY(forward_log_until(
      [this] { return progress_.end.load(); }, false,
      cpu_place_ ? timeouts::log_forward_interval_max : timeouts::log_forward_interval,
      timeouts::log_forward_interval_max));
  return log_->status().has_ended ? control_.write(&ControlCopy::requests, 0) : Result<>();
}

// The twin stops in the first call that is not in the log. So the rank must be frozen in a call: at
// its start, or inside one that waits, which leaves the program's memory as it was.
Result<> ReplaySource::await_next_call() {
  if (log_->status().has_ended) return {};
  FERRY_TRY(check_not_abandoned());
  FERRY_TRY(control_.write(&ControlCopy::requests, replay::record | replay::park));
  const Instant began = Clock::now();
  Instant outside_at = began;
  bool is_in_call = false;
  const auto is_over = [&]() -> Result<bool> {
    const ControlCopy control = FERRY_TRY(control_.read());
    const Instant now = Clock::now();
    if (control.caller == 0) outside_at = now;
    is_in_call = control.parked != 0 || now - outside_at > timeouts::waiting_call;
    return is_in_call || now - began > progress_.next_call_max.load();
  };
  FERRY_TRY(forward_log_until(is_over, false, timeouts::twin_poll_interval,
                              timeouts::twin_poll_interval));
  return is_in_call ? Result<>()
                    : log_->give_up("the rank made no MPI call in time for the freeze");
}

bool ReplaySource::is_writing_log() const {
  return control_.read().value_or(ControlCopy()).recorders != 0;
}

// A thread that was stopped while it wrote a record goes on writing at the destination. The log's
// mapping then travels like any other, without its pages.
Result<> ReplaySource::end_recording(Tracee& tracee) {
  frozen_at_ = Clock::now();
  FERRY_TRY(control_.write(&ControlCopy::requests, 0));
  if (rank_.replay_buffers.log.size == 0 || !is_writing_log()) return {};
  rank_.replay_buffers.log = {};
  Calls calls(tracee);
  calls.attempt(SYS_madvise, log_range_.start, log_range_.size, MADV_DONTNEED);
  FERRY_TRY(calls.run());
  return log_->give_up("the rank was frozen while it wrote to its log");
}

void ReplaySource::hide_own_mappings(Layout& layout) const {
  std::erase_if(layout.mappings, [&](const Mapping& mapping) {
    return rank_.replay_buffers.log.contains(mapping.range.start);
  });
}

Result<> ReplaySource::await_twin() {
  const Instant until = frozen_at_ + progress_.twin_wait_max.load();
  FERRY_TRY(forward_log_until([&] { return Clock::now() > until; }, true,
                              timeouts::twin_poll_interval, timeouts::log_forward_interval_max));
  return log_->give_up(
      fmt::format("it was still {:.2f} s behind when the freeze could wait no longer",
                  to_seconds(log_->lag())));
}

// The source digests while it waits for a twin that is far behind, and otherwise at the same time
// as the destination. If a scan fails, no block matches.
Result<HeldMemory> ReplaySource::compare(Stream& stream, const Layout& layout, Ranges unchanged,
                                         const Digest& digest) {
  // A page that was sent again with the snapshot is no longer the pre-copy's.
  unchanged = log_->status().tracks_writes
                  ? intersection(unchanged, difference(pages_, union_of(buffered_, unbuffered_)))
                  : Ranges();
  const Ranges pages = difference(
      FERRY_TRY(find_pages(memory_.pid(), early_part_of(layout), unchanged)), unreadable_);
  const DigestRequest request{pages, random_number(), std::move(unchanged)};
  const auto digest_own = [&] {
    return digest(digest_blocks_of(pages), request.seed).value_or(BlockDigests());
  };
  std::optional<BlockDigests> own;
  options_.on_step(ReplayStep::twin_wait);
  while (FERRY_TRY(log_->exchange(true))) {
  }
  if (!log_->status().has_ended && log_->lag() > timeouts::digest_head_start) own = digest_own();
  FERRY_TRY(await_twin());
  progress_.set_failure(log_->status().failure);
  const Instant twin_ended_at = Clock::now();
  FERRY_TRY(send_memory_stage(stream, request));
  options_.on_step(ReplayStep::comparison);
  if (!own) own = digest_own();
  Prediction prediction = FERRY_TRY(receive_message<Prediction>(stream));
  const Ranges kept = still_mapped(prediction.layout, layout);
  const Ranges unread = intersection(request.unchanged, prediction.unchanged);
  log_unread(memory_.pid(), unread);
  Ranges right = intersection(union_of(matching_pages(pages, *own, prediction), unread), kept);
  PageDigests others =
      PageDigests::of_unknown_pages(difference(intersection(prediction.resident, kept), right));
  progress_.predicted_bytes = size_of(right);
  log_info(
      "pid {}: the twin ended {:.0f} ms into the freeze, after a log of {} MiB; digests took "
      "{:.0f} ms more; {} of {} MiB match",
      memory_.pid(), 1e3 * to_seconds(twin_ended_at - frozen_at_), log_->sent_bytes() / mebibyte,
      1e3 * to_seconds(Clock::now() - twin_ended_at), size_of(right) / mebibyte,
      (size_of(pages) + size_of(request.unchanged)) / mebibyte);
  return HeldMemory{std::move(right), std::move(others)};
}

}  // namespace ferry::image
