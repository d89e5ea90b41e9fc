// The process's own descriptors of one file.
#pragma once

#include "image/files/file_id.h"
#include "image/guest/open_descriptors.h"

namespace ferry::image {

// `id` is the kernel's own. No file server is asked, and descriptors from O_PATH are left out.
template <class Visit>
void for_each_descriptor_of(FileId id, Visit visit) {
  for_each_descriptor([&](int descriptor) {
    struct statx found{};
    const int flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
    if (syscall(SYS_statx, descriptor, "", flags, STATX_INO, &found) == 0 && id_of(found) == id &&
        (syscall(SYS_fcntl, descriptor, F_GETFL) & O_PATH) == 0)
      visit(descriptor);
  });
}

// To close another descriptor of the file would end the process's POSIX locks on it.
void with_descriptor_of(const char* name, FileId id, const auto& use) {
  int known = -1;
  for_each_descriptor_of(id, [&](int descriptor) { known = descriptor; });
  if (known >= 0) return use(known);
  const long file = syscall(SYS_openat, AT_FDCWD, name, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (file < 0) return;
  use(static_cast<int>(file));
  syscall(SYS_close, file);
}

}  // namespace ferry::image
