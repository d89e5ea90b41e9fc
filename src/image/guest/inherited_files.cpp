// posix_spawn opens files for its child by system calls that no wrapper sees. So each program notes
// the files that are open for writing as it starts. Until then they are open, and travel for that.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "image/guest/kept_errno.h"
#include "image/guest/notes.h"
#include "image/guest/open_descriptors.h"

namespace ferry::image {
namespace {

[[gnu::constructor]] void note_inherited_files() {
  const KeptErrno kept;
  if (syscall(SYS_access, notes_directory, F_OK) != 0) return;
  for_each_descriptor(note_inherited);
}

}  // namespace
}  // namespace ferry::image
