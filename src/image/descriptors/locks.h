// File locks. No kernel hands a lock from one process to another, so between the source's letting
// go and the destination's taking, a third process could slip in. A process is therefore moved
// outside its critical sections, not at all while its lock is in demand, and it does not go on if
// what it had locked changed in the gap.
#pragma once

#include "image/descriptors/descriptor.h"

namespace ferry::image {

Result<std::vector<Lock>> capture_locks(const Sighting& seen, bool frozen);

enum class Locking { none, lasting, passing };

// Tells the locks that a process keeps, as HDF5 does, from those of a critical section.
class LockWatch {
 public:
  // While the process runs. Takes some milliseconds if it holds a lock.
  void observe(int pid);

  Locking locking_of(int pid) const;

  struct Held {
    std::string file;
    std::string terms;
    bool writes_a_part = false;
    bool operator==(const Held&) const = default;
  };

 private:
  std::vector<Held> lasting_;
};

// Waits for the source's copy of the process to let go of them.
Result<> take_locks(Tracee& blank, const std::vector<Descriptor>& descriptors);

// Whether some process on this machine waits for a lock on one of its files. Asking can take 0.1 s.
Result<bool> has_disputed_lock(int pid);

}  // namespace ferry::image
