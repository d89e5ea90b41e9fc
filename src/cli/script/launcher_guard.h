// Slurm's srun and an MPI's mpirun take their tasks along when they are killed, and an unchanged
// script relies on that. ferry's ranks outlive their launcher, so another process stops them.
#pragma once

#include "base/fd.h"
#include "protocol/ids.h"

namespace ferry::cli {

// The job is stopped if this process ends before the guard does.
class LauncherGuard {
 public:
  explicit LauncherGuard(JobId job);
  LauncherGuard(const LauncherGuard&) = delete;
  ~LauncherGuard();

 private:
  Result<> start(JobId job);

  Fd lifeline_;
  pid_t pid_ = 0;
};

}  // namespace ferry::cli
