// Takes a process's file locks at the destination.
//
// Shared locks, and locks on files that the source does not see, are taken before the commit. An
// exclusive lock on a file that both hosts see passes through a shared one, because no kernel can
// transfer a lock: the source downgrades it, the destination shares it, the source releases it, and
// the destination upgrades it. So no other process can take it for writing. A descriptor that only
// writes cannot hold a POSIX read lock, and its lock is free for a moment instead.
//
// The host keeps the other ranks out of this gap with a lock fence. Another process that takes the
// lock for reading in the gap is waited for, up to a deadline, and one that holds it for writing is
// detected.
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

  // After the commit: shares the locks that the source still holds, as soon as it has downgraded
  // them. take_remaining() reports what has failed.
  void share_remaining(Tracee& restore_target, const LockNews& news);

  // After that. Returns a warning, or an empty text.
  Result<std::string> take_remaining(Tracee& restore_target, const LockNews& news) const;

  // What a locked range held before the gap.
  struct Contents {
    std::int64_t file_bytes = 0;
    std::uint64_t digest = 0;
  };

  struct Remaining {
    int number = 0;
    Lock lock;
    Contents before;
    bool is_shared = false;
  };

 private:
  Result<std::string> await_all(Tracee& restore_target, const LockNews& news) const;
  bool was_shared_with_source(const Remaining& lock, const LockNews& news) const;

  Instant before_commit_;
  bool has_shared_in_time_ = false;  // before the source could have stopped waiting for that
  std::vector<Remaining> remaining_;
  bool shares_with_source_ = false;  // some lock is held by both copies
};

}  // namespace ferry::image
