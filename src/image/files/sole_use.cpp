#include "image/files/sole_use.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <csignal>

namespace ferry::image {

// A lease's end clears the open file's owner, signal and O_ASYNC. On overlayfs a mapping holds only
// the file below.
bool is_open_to_no_other(const Fd& file, Others others) {
  struct statfs disk{};
  if (fstatfs(file.get(), &disk) != 0 || disk.f_type == OVERLAYFS_SUPER_MAGIC ||
      fcntl(file.get(), F_GETOWN) != 0 || (fcntl(file.get(), F_GETFL) & O_ASYNC) != 0)
    return false;
  const int signal = fcntl(file.get(), F_GETSIG);
  // Another's open would send SIGIO, which ends this process. This one is ignored.
  if (signal < 0 || fcntl(file.get(), F_SETSIG, SIGURG) != 0) return false;
  const bool is_alone =
      fcntl(file.get(), F_SETLEASE, others == Others::writing ? F_RDLCK : F_WRLCK) == 0;
  if (is_alone) fcntl(file.get(), F_SETLEASE, F_UNLCK);
  fcntl(file.get(), F_SETSIG, signal);
  return is_alone;
}

}  // namespace ferry::image
