// Looks for what keeps a running process from moving, cheaply enough to do so all the time.
//
// It neither stops the process nor flushes a file, so it finds less than Checkpointer::inspect():
// little about files, and nothing that depends on the destination.
#pragma once

#include <map>

#include "base/loss.h"
#include "image/files/fuse_mounts.h"
#include "image/files/nfs_writers.h"
#include "image/process.h"
#include "image/properties/property.h"

namespace ferry::image {

class ObstacleCheck {
 public:
  // An error names an obstacle. It may block, and may run beside a Checkpointer.
  // `writers` has all ranks that may write its NFS files, or none if that is unknown.
  Result<> run(Process& process, const AcceptedLosses& accepted, NfsWriters& writers,
               NextMount next_mount);

 private:
  Result<> check_member(const Process::State& rank, int pid, const AcceptedLosses& accepted);
  Result<> check_with_keeper(const Process::State& process, int pid,
                             const AcceptedLosses& accepted);

  // The keeper's properties. Only an admin changes them, so they are read again only for another
  // keeper, or after a check has failed.
  Properties inherited_;
  int inherited_from_pid_ = 0;

  // By pid. Looking into a socket keeps it open for a moment, so only new ones are looked into.
  std::map<int, std::string> movable_descriptors_;
};

}  // namespace ferry::image
