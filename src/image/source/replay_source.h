// The source's side of a replay: snapshots the main process, forwards its log to the twin, and
// finds out in the freeze which pages the twin has got right. See replay/messages.h for the order.
#pragma once

#include "image/leaving_rank.h"
#include "image/precopy/precopy.h"
#include "image/replay/log_sender.h"
#include "image/replay/snapshot_buffer.h"
#include "image/source/freezer.h"

namespace ferry::image {

// What the destination holds of a process's memory, within the mappings that it keeps.
struct HeldMemory {
  Ranges settled;       // the pages that it is known to have as they are
  PageDigests digests;  // has every other page that may hold anything but zeros there
};

void log_unread(int pid, const Ranges& unchanged);

class ReplaySource {
 public:
  ReplaySource(LeavingRank& leaving, RemoteMemory memory, TwinOptions options,
               ReplayProgress& progress);

  // An error means that there will be no twin. Nothing has been sent then, and the buffers must be
  // removed. Otherwise send_snapshot() must follow, since the process may still be stopped.
  Result<> take_snapshot(const std::optional<Precopy>& precopy, const Layout& early,
                         std::string early_smaps);

  // From here on an error means that the move has failed. A twin that fails is no error.
  Result<> send_snapshot(Streams streams, PageDigests& page_digests);
  Result<> forward_log();      // until ReplayProgress::end is set, or the twin has failed
  Result<> await_next_call();  // just before the freeze

  // Of the stopped process. Its log could then not be unmapped, so it should run on for a moment.
  bool is_writing_log() const;

  // These follow in the freeze, in this order. The first two are for the tracer's thread.
  Result<> end_recording(Tracee& tracee);
  void hide_own_mappings(Layout& layout) const;
  using Digest = std::function<Result<BlockDigests>(std::span<const Range>, std::uint64_t seed)>;
  Result<HeldMemory> compare(Stream& stream, const Layout& layout, Ranges unchanged,
                             const Digest& digest);

 private:
  Result<> check_limits() const;
  Result<> map_log(Tracee& tracee);
  Result<> park_outside_call();
  Result<> capture(const std::optional<Precopy>& precopy, const Layout& early);
  Result<> capture_image(Frozen& frozen);
  Result<> send_unbuffered(Streams streams, PageDigests& page_digests);
  void let_run();
  Result<> forward_log_until(const std::function<Result<bool>()>& is_over, bool is_complete,
                             Duration interval, Duration interval_max);
  Result<> await_twin();

  LeavingRank& leaving_;
  Process::State& rank_;
  const RemoteMemory memory_;
  const TwinOptions options_;
  const RemoteControl control_;
  ReplayProgress& progress_;
  Freezer& freezer_;
  const Range log_range_;  // with the twin's pointer table

  // From take_snapshot() until send_snapshot().
  std::string early_smaps_;
  std::unique_ptr<SnapshotBuffer> buffer_;
  Snapshot snapshot_;
  Ranges pages_;       // all that the process has
  Ranges buffered_;    // those of them that are sent from the buffer
  Ranges unbuffered_;  // and from the stopped process; the destination has the others
  Ranges unreadable_;  // of those; a scan inside the process would fail on them
  Ranges kept_;        // of the early layout
  Instant stopped_at_;
  Instant taken_at_;

  std::optional<std::size_t> cpu_place_;  // as in Stream
  std::optional<LogSender> log_;          // from send_snapshot() on
  Instant frozen_at_;
};

}  // namespace ferry::image
