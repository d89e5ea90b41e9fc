// Preloaded into every program of a rank: see image/peak_notes.h.
#include <fcntl.h>
#include <sys/resource.h>

#include <cstdlib>
#include <cstring>
#include <ctime>

#include "image/guest/kept_errno.h"
#include "image/guest/note_text.h"
#include "image/peak_notes.h"
#include "image/trace/stub.h"

namespace ferry::image {
namespace {

struct ProgramMoment {
  long pid = 0;
  long faults = 0;
  long time_us = 0;
};

ProgramMoment read_program_moment() {
  rusage usage{};
  syscall(SYS_getrusage, RUSAGE_SELF, &usage);
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return {syscall(SYS_getpid), usage.ru_minflt + usage.ru_majflt,
          time.tv_sec * 1'000'000 + time.tv_nsec / 1000};
}

// getrusage would count the process that this one was before its exec.
long read_own_mark_pages() {
  const long file = syscall(SYS_openat, AT_FDCWD, "/proc/self/status", O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  const PathBuffer status;
  status.data()[std::max(0L, syscall(SYS_read, file, status.data(), PATH_MAX - 1))] = '\0';
  syscall(SYS_close, file);
  constexpr const char* label = "\nVmHWM:";
  constexpr long page_kibibytes = page_bytes / kibibyte;
  const char* const line = std::strstr(status.data(), label);
  return line != nullptr ? std::atol(line + std::strlen(label)) / page_kibibytes : 0;
}

const ProgramMoment program_start = read_program_moment();

// A fork leaves none, since its mark counts the pages that it shares with its parent.
[[gnu::destructor]] void note_peak() {
  if (syscall(SYS_getpid) != program_start.pid) return;
  const KeptErrno kept;
  const ProgramMoment end = read_program_moment();
  const long mark_pages = read_own_mark_pages();
  if (mark_pages == 0) return;
  syscall(SYS_symlink,
          ShortPath()
              .append("{} {} {} {} {}", end.faults, program_start.faults, mark_pages,
                      program_start.time_us, end.time_us)
              .c_str(),
          ShortPath().append("{}/{}{}", guest_mount, peak_note_prefix, end.pid).c_str());
}

}  // namespace
}  // namespace ferry::image
