// Preloaded into every program of a rank: see image/peak_notes.h.
#include <fcntl.h>

#include <cstdlib>
#include <cstring>

#include "image/guest/kept_errno.h"
#include "image/guest/note_text.h"
#include "image/peak_notes.h"

namespace ferry::image {
namespace {

// A fork has another pid, and its mark counts the pages that it shares with its parent.
const pid_t program_pid = getpid();

long kibibytes_in(const char* status, const char* label) {
  const char* const line = std::strstr(status, label);
  return line != nullptr ? std::atol(line + std::strlen(label)) : 0;
}

// getrusage would count the process that this one was before its exec.
[[gnu::destructor]] void note_peak() {
  constexpr long noted_kibibytes_min = 16 * mebibyte / kibibyte;
  if (getpid() != program_pid) return;
  const KeptErrno kept;
  const long file = syscall(SYS_openat, AT_FDCWD, "/proc/self/status", O_RDONLY | O_CLOEXEC);
  if (file < 0) return;
  const PathBuffer status;
  status.data()[std::max(0L, syscall(SYS_read, file, status.data(), PATH_MAX - 1))] = '\0';
  syscall(SYS_close, file);
  const long peak =
      kibibytes_in(status.data(), "\nVmHWM:") - kibibytes_in(status.data(), "\nRssFile:");
  if (peak < noted_kibibytes_min) return;
  syscall(SYS_symlink, ShortPath().append("{}", peak).c_str(),
          ShortPath().append("{}/{}{}", guest_mount, peak_note_prefix, program_pid).c_str());
}

}  // namespace
}  // namespace ferry::image
