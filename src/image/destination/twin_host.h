// The destination's side of a replay: starts the twin in the restore target's memory, feeds it the
// log, and says what it has left there. See replay/messages.h for the order.
#pragma once

#include "base/stream.h"
#include "image/destination/restore_target.h"
#include "image/precopy/dirty_tracker.h"
#include "image/replay/host_mappings.h"
#include "image/replay/remote_control.h"
#include "image/replay/twin.h"
#include "image/trace/tracer.h"

namespace ferry::image {

class TwinHost {
 public:
  TwinHost(Process::State& rank, RestoreTarget& target, Tracer& tracer, Snapshot snapshot,
           FreeMemory free_memory);

  // The snapshot's pages come between these two.
  Result<> make_room();
  Result<TwinStatus> start(const Ranges& tracked);

  Result<TwinStatus> receive(Stream& stream, const LogChunk& chunk);

  // Ends the twin. The restore target keeps the plain memory, and is otherwise empty again.
  Result<Prediction> finish(const DigestRequest& request);

 private:
  Result<> append_to_log(Stream& stream, std::uint64_t bytes);
  Result<> track_writes(const Ranges& pages);
  TwinStatus status();
  bool is_stuck(std::uint64_t log_tail);
  Result<Layout> read_layout() const;

  Process::State& rank_;
  RestoreTarget& target_;
  Tracer& tracer_;
  Snapshot snapshot_;  // until start()
  const RemoteControl control_;
  const TwinMemoryLimit memory_limit_;
  std::optional<HostMappings> host_mappings_;  // from before the twin ran
  std::optional<DirtyTracker> tracker_;
  std::unique_ptr<Twin> twin_;  // from start() on
  std::uint64_t log_head_ = 0;  // the twin could change the copy in its control block
  bool log_is_closed_ = false;
  Instant next_look_;
  std::uint64_t log_tail_ = 0;  // at the last look
  Duration stuck_time_{};       // counted in looks, so that a pause of the agent adds nothing
  Bytes buffer_;
};

}  // namespace ferry::image
