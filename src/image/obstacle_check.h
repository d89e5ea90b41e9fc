// Asks the state parts what keeps a running process from moving, cheaply enough to do so all the
// time.
//
// It neither stops the process nor asks a file server, and knows no destination. Each run is a
// glance. A thorough look follows if that has seen a change, and now and then in any case.
#pragma once

#include <memory>

#include "base/loss.h"
#include "image/files/fuse_mounts.h"
#include "image/files/nfs_writers.h"
#include "image/host_survey.h"
#include "image/process.h"

namespace ferry::image {

class LeavingRank;

class ObstacleCheck {
 public:
  // An error names an obstacle. It may block, and may run beside a Checkpointer.
  // `writers` has all ranks that may write its NFS files, or none if that is unknown.
  Result<> run(Process& process, const AcceptedLosses& accepted,
               const std::shared_ptr<HostSurvey>& host, NfsWriters& writers, NextMount next_mount);

 private:
  bool needs_thorough_look(std::uint64_t digest);

  std::shared_ptr<LeavingRank> rank_;  // whose parts remember what has passed
  int keeper_pid_ = 0;                 // of that rank

  // Of the last thorough look.
  Result<> verdict_;
  std::uint64_t digest_ = 0;  // of the glance before it
  int runs_since_ = 0;
  int spacing_ = 1;  // in runs; it grows while the rank keeps changing or stays unmovable
};

}  // namespace ferry::image
