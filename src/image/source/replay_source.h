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
  // removed.
  Result<> take_snapshot(const std::optional<Precopy>& precopy, const Layout& early);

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
  // Stops the main process, runs the work on the tracer's thread, and lets the process go on.
  Result<> while_stopped(const std::function<Result<>(Tracee&)>& work);
  Result<> check_limits() const;
  Result<> map_buffers(Tracee& tracee, std::uint64_t memory_bytes);
  Result<> park_outside_call();
  std::optional<std::string> take_early_smaps();
  Result<> capture(const std::optional<Precopy>& precopy, const Layout& early);
  Result<> copy_state(Frozen& frozen, Inspection found, const std::optional<Precopy>& precopy,
                      const Layout& early);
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
  std::optional<SnapshotBuffer> buffer_;

  std::string early_smaps_;  // read just before the snapshot

  // From take_snapshot() until send_snapshot().
  Snapshot snapshot_;
  Ranges pages_;
  Ranges kept_;  // of the early layout
  Ranges settled_;
  Instant taken_at_;

  std::optional<LogSender> log_;  // from send_snapshot() on
  Instant frozen_at_;
};

}  // namespace ferry::image
