#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include "image/descriptors/descriptor.h"

namespace ferry::image {

// A duplicate, in the host, of the process's descriptor.
inline Result<Fd> borrow(const Sighting& seen) {
  Fd duplicate(static_cast<int>(syscall(SYS_pidfd_getfd, seen.pidfd, seen.number, 0)));
  if (!duplicate) return fail_errno("cannot look at descriptor {}", seen.number);
  return duplicate;
}

}  // namespace ferry::image
