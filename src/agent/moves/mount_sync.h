// What ranks have written by ways that leave no note: see image::sync_mounts(). That is done once
// they have all left, so a mount that hangs keeps only the node from losing power.
#pragma once

#include "agent/moves/move_context.h"
#include "agent/moves/seals.h"
#include "net/file_worker.h"

namespace ferry::agent {

class MountSync {
 public:
  MountSync(MoveContext& move_context, Seals& seals)
      : move_context_(move_context), seals_(seals), worker_(move_context.context.loop) {}

  // Starts a sync if a rank has left or exited since the last, or the seals have news. True once
  // that has ended.
  bool sync();

  // After that: why the node must stay on, or an empty text.
  std::string failure(const AcceptedLosses& accepted) const;

  void forget_failure();  // the next drain tries again

 private:
  MoveContext& move_context_;
  Seals& seals_;
  std::uint64_t departures_ = 0;  // when the last sync began
  bool was_doomed_ = false;       // likewise
  bool is_syncing_ = false;
  Result<> outcome_;
  net::FileWorker worker_;
};

}  // namespace ferry::agent
