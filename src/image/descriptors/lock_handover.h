// Takes a process's file locks at the destination.
//
// Shared locks, and locks on files that the source does not see, are taken before the commit. An
// exclusive lock on a file that both hosts see can be taken only when the source has released it,
// and no kernel can transfer a lock. The host keeps the other ranks out of the gap in between with
// a lock fence. For any other process the gap is kept short. One that takes the lock for reading
// in the gap is waited for, and one that takes it for writing is detected.
#pragma once

#include <set>

#include "image/descriptors/descriptor.h"
#include "image/trace/tracee.h"
#include "image/transfer.h"

namespace ferry::image {

// Only for use on a Tracer's thread.
class LockHandover {
 public:
  // Before the commit, and after the last close in the process, which would drop POSIX locks.
  Result<> take_available(Tracee& restore_target, const std::vector<Descriptor>& descriptors);

  bool needs_source() const { return !remaining_.empty() || shares_with_source_; }

  // After the commit. Returns a warning, or an empty text.
  Result<std::string> take_remaining(Tracee& restore_target, const LockNews& news) const;

  // What a locked range held before the gap.
  struct Contents {
    std::int64_t file_bytes = 0;
    std::uint64_t digest = 0;
  };

 private:
  struct Remaining {
    int number = 0;
    Lock lock;
    Contents before;
  };

  Result<std::string> await_all(Tracee& restore_target, const LockNews& news) const;

  std::vector<Remaining> remaining_;
  bool shares_with_source_ = false;  // some lock is held by both copies
};

}  // namespace ferry::image
