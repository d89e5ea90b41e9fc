// The files of the ranks that have exited on this node. The node may lose power only once they are
// synced, and if none is on a disk that only this node sees.
#pragma once

#include "agent/moves/move_context.h"
#include "image/files/file_decision.h"
#include "image/local/disks.h"
#include "net/file_worker.h"

namespace ferry::agent {

// What another node says about ExitedFiles::samples().
struct SeenElsewhere {
  std::vector<std::uint64_t> devices;  // of the samples that it sees too
  image::local::Disks disks;
};

class ExitedFiles {
 public:
  // Only a real drain discards the copies that it finds unchanged.
  explicit ExitedFiles(MoveContext& move_context, bool is_dry_run = false)
      : move_context_(move_context),
        is_dry_run_(is_dry_run),
        worker_(move_context.context.loop, net::ThreadStart::with_first_work) {}

  // Starts the sync unless it has been started. True once that has ended, well or not. After
  // on_seen() it starts again, and also looks at the disks which that node does not see.
  bool sync(const AcceptedLosses& accepted);

  // After the sync: a file from each file system that may be this node's own, for the node that
  // takes over a rank to look for.
  const image::FileList& samples() const { return synced_.local; }
  void on_seen(const SeenElsewhere& seen);

  // After that: why the node must stay on, or an empty text.
  std::string failure(const AcceptedLosses& accepted) const;

  void reset();  // the next drain looks again

 private:
  struct Synced {
    image::FileList local;
    std::string failure;
    std::vector<StorePtr> unchanged;  // since their files left home
    std::string only_copy;            // the path of a local file that has changed
  };
  enum class Step : std::uint8_t { idle, syncing, synced };

  void remove(const std::vector<StorePtr>& unchanged);

  MoveContext& move_context_;
  bool is_dry_run_;
  Step step_ = Step::idle;
  std::uint32_t syncs_ = 0;  // only the latest counts
  Synced synced_;
  std::optional<Rank> hung_rank_;  // whose notes were incomplete when the sync began
  std::set<std::uint64_t> seen_devices_;
  std::optional<image::local::Disks> other_disks_;
  net::FileWorker worker_;
};

}  // namespace ferry::agent
