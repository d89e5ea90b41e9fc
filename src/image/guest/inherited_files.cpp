// posix_spawn opens files for its child by system calls that no wrapper sees. So each program notes
// the files that are open for writing as it starts. Until then they are open, and travel for that.
#include <dirent.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include "image/guest/kept_errno.h"
#include "image/guest/notes.h"

namespace ferry::image {
namespace {

[[gnu::constructor]] void note_inherited_files() {
  const KeptErrno kept;
  if (syscall(SYS_access, notes_directory, F_OK) != 0) return;
  const long listing = syscall(SYS_open, "/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) std::array<char, 2048> buffer{};
  for (long size = 0; (size = syscall(SYS_getdents64, listing, &buffer, buffer.size())) > 0;) {
    for (long offset = 0; offset < size;) {
      const auto& entry = reinterpret_cast<const dirent64&>(buffer[offset]);
      if (entry.d_name[0] != '.') note_inherited(std::atoi(entry.d_name));
      offset += entry.d_reclen;
    }
  }
  syscall(SYS_close, listing);
}

}  // namespace
}  // namespace ferry::image
