// A rank's memory at its source. All its pages are sent in the freeze, but for those that a
// pre-copy or a replay has already put at the destination.
#pragma once

#include <thread>

#include "image/leaving_rank.h"
#include "image/parts/passing_state.h"
#include "image/precopy/probe_meeting.h"
#include "image/precopy/smaps_cursors.h"
#include "image/source/chased_pages.h"
#include "image/source/replay_source.h"

namespace ferry::image {

class MemorySource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<> inspect(Inspection& found) override;
  Result<Needs> needs(const Inspection& found) override;
  Result<> send_ahead(Streams streams, PrecopyProgress& progress,
                      Checkpointer::Tracking tracking) override;
  Result<> quiesce() override;
  Result<bool> may_stop_here() override;
  Result<bool> reveal(const Inspection& found) override;
  Result<> capture(const Inspection& found) override;
  Result<Bytes> save(Streams streams, TreeImage& unsent) override;
  Result<> send(Streams streams) override;
  void resume() override;

  // These are as in Checkpointer.
  Result<> try_dirty_tracking();
  Result<> chase(Streams streams, PrecopyProgress& progress);
  Result<> start_twin(Streams streams, const TwinOptions& options, ReplayProgress& progress);
  Result<bool> forward_log();  // false if there is no twin

  // The process may have further threads from the first of these calls until the second, or send().
  void on_captured();
  void end_check() { check_.reset(); }

 private:
  Result<> begin_freeze(Inspection& found);
  void reclaim_in_running(InspectedProcess& process);
  Result<> add_mappings(Inspection& found, InspectedProcess& process);
  Result<Claim> claim(Inspection& found, const TreeMember& member, const SmapsEntry& entry);
  void end_replay();
  Result<DirtyTracker> track_writes(const Ranges& pages);
  Result<> begin_precopy(Checkpointer::Tracking tracking);
  Result<> announce_precopy(Stream& stream, PrecopyProgress& progress);
  void track_exactly(ProbeMeeting& meeting);
  Ranges probe_pins(const Ranges& pages);
  bool tracks_writes() const;
  std::jthread place_smaps_cursors();
  std::optional<std::string> read_smaps_at_cursors();
  HeldMemory take_precopied_memory(const Layout& layout);
  Result<HeldMemory> compare_with_twin(Stream& stream);
  Result<Ranges> send_memory(const Image& of, HeldMemory held, Streams streams);

  Layout early_;
  std::optional<Precopy> precopy_;
  std::optional<Chase> chase_;
  SmapsCursors smaps_cursors_;
  std::string forecast_smaps_;          // of the main process
  std::optional<ReplaySource> replay_;  // from start_twin() on, unless the snapshot failed
  PassingState logging_;
  bool is_newly_stopped_ = false;     // from quiesce() until the next inspection
  HeldMemory held_;                   // of the main process, from save() until send()
  std::optional<ChasedPages> check_;  // in the freeze after a chase
};

inline Layout& layout_of(Image& process) {
  return process.resources.layout;
}

}  // namespace ferry::image
