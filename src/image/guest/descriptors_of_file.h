// The process's own descriptors of one file.
#pragma once

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "image/guest/open_descriptors.h"

namespace ferry::image {

// `status` is the kernel's own. No file server is asked, and descriptors from O_PATH are left out.
template <class Visit>
void for_each_descriptor_of(const struct stat& status, Visit visit) {
  for_each_descriptor([&](int descriptor) {
    struct statx found{};
    const int flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
    if (syscall(SYS_statx, descriptor, "", flags, STATX_INO, &found) == 0 &&
        found.stx_ino == status.st_ino &&
        makedev(found.stx_dev_major, found.stx_dev_minor) == status.st_dev &&
        (syscall(SYS_fcntl, descriptor, F_GETFL) & O_PATH) == 0)
      visit(descriptor);
  });
}

}  // namespace ferry::image
