// File locks. No kernel hands a lock from one process to another, so between the source's letting
// go and the destination's taking, a third process could slip in. A process whose lock is in demand
// is therefore not moved, and one whose file changed in the gap does not go on.
#pragma once

#include "image/descriptors/descriptor.h"

namespace ferry::image {

Result<std::vector<Lock>> capture_locks(const Sighting& seen);

enum class Locking { none, undisputed, disputed };

// Disputed: some process on this machine waits for a lock on one of the files.
Result<Locking> locking_of(int pid);

// Waits for the source's copy of the process to let go of them.
Result<> take_locks(Tracee& blank, const std::vector<Descriptor>& descriptors);

}  // namespace ferry::image
