// Preloaded into every program of a rank: see image/peak_notes.h.
#include "image/guest/peak_note.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "base/timeouts/memory.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/note_text.h"
#include "image/peak_notes.h"
#include "image/trace/stub.h"

namespace ferry::image {
namespace {

// A fork has another pid, and its mark counts the pages that it shares with its parent.
const pid_t program_pid = getpid();

long kibibytes_in(const char* status, const char* label) {
  const char* const line = std::strstr(status, label);
  return line != nullptr ? std::atol(line + std::strlen(label)) : 0;
}

constexpr long noted_kibibytes_min = 16 * mebibyte / kibibyte;

struct OwnMark {
  long kibibytes = 0;
  long file_kibibytes = 0;  // at present
};

// getrusage would count the process that this one was before its exec.
OwnMark read_own_mark() {
  const long file = syscall(SYS_openat, AT_FDCWD, "/proc/self/status", O_RDONLY | O_CLOEXEC);
  if (file < 0) return {};
  const PathBuffer status;
  status.data()[std::max(0L, syscall(SYS_read, file, status.data(), PATH_MAX - 1))] = '\0';
  syscall(SYS_close, file);
  return {kibibytes_in(status.data(), "\nVmHWM:"), kibibytes_in(status.data(), "\nRssFile:")};
}

long now_ns() {
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

const long program_start_ns = now_ns();

void write_peak_note(pid_t pid, long kibibytes, long start_ns = 0, long end_ns = 0,
                     long parent = 0) {
  if (kibibytes < noted_kibibytes_min) return;
  syscall(SYS_symlink,
          ShortPath().append("{} {} {} {}", kibibytes, start_ns, end_ns, parent).c_str(),
          ShortPath().append("{}/{}{}-{}", guest_mount, peak_note_prefix, pid, kibibytes).c_str());
}

constexpr long page_kibibytes = page_bytes / kibibyte;
constexpr long noted_faults_min = noted_kibibytes_min / page_kibibytes;

long own_faults() {
  rusage usage{};
  syscall(SYS_getrusage, RUSAGE_SELF, &usage);
  return usage.ru_minflt;
}

const long faults_before_exec = own_faults();

// What this process's children have reported. A fork starts anew.
std::atomic<pid_t> repeats_owner = 0;
std::atomic<long> repeats_of_children = 0;

long add_repeats(long faults) {
  if (const pid_t self = getpid(); repeats_owner.exchange(self) != self) repeats_of_children = 0;
  return repeats_of_children += faults;
}

ShortPath repeat_note_for(pid_t parent) {
  return ShortPath().append("{}/{}{}", guest_mount, repeat_note_prefix, parent);
}

void write_repeat_note(long repeats) {
  if (repeats < noted_faults_min) return;
  const ShortPath note = repeat_note_for(static_cast<pid_t>(syscall(SYS_getppid)));
  const long faults = own_faults() + read_children_use().faults;
  syscall(SYS_unlink, note.c_str());
  syscall(SYS_symlink, ShortPath().append("{} {}", faults, repeats).c_str(), note.c_str());
}

// `system` does not say which child has ended. So a note counts only if its total fits.
long take_repeat_note(long child_faults) {
  const ShortPath note = repeat_note_for(getpid());
  ShortPath target;
  if (child_faults < noted_faults_min || !target.read_link(note.c_str())) return 0;
  syscall(SYS_unlink, note.c_str());
  char* rest = nullptr;
  const long later_faults = child_faults - std::strtol(target.c_str(), &rest, 10);
  return later_faults >= 0 && later_faults < noted_faults_min ? std::atol(rest) : 0;
}

[[gnu::destructor]] void note_peak() {
  if (getpid() != program_pid) return;
  const KeptErrno kept;
  const OwnMark own = read_own_mark();
  write_peak_note(program_pid, own.kibibytes - own.file_kibibytes, program_start_ns, now_ns(),
                  syscall(SYS_getppid));
  if (own.kibibytes == 0) return;
  const long repeats = own_faults() - faults_before_exec - own.kibibytes / page_kibibytes;
  write_repeat_note(add_repeats(std::max(0L, repeats)));
}

}  // namespace

ChildrenUse read_children_use() {
  rusage usage{};
  syscall(SYS_getrusage, RUSAGE_CHILDREN, &usage);
  const auto ms_of = [](timeval time) { return time.tv_sec * 1000 + time.tv_usec / 1000; };
  return {usage.ru_maxrss, usage.ru_minflt, ms_of(usage.ru_utime) + ms_of(usage.ru_stime),
          usage.ru_nvcsw};
}

// A child's mark starts at its parent's size, so only what lies above that is surely its own. Its
// page faults show the rest, less those that it has reported as repeats. But a script's add up over
// its commands, for each of which it waits. So they do not count for a child that has waited often,
// and has lasted long enough to be sampled.
void note_peak_of_children(const ChildrenUse& before) {
  constexpr long brief_cpu_ms_max = 2 * timeouts::peak_memory_sample_interval_min / 1ms;
  constexpr long few_waits_max = 100;
  const ChildrenUse after = read_children_use();
  const long faults = after.faults - before.faults;
  if (faults <= 0) return;
  const KeptErrno kept;
  const long repeats = take_repeat_note(faults);
  write_repeat_note(add_repeats(repeats));  // now, since a shell ends by _exit
  if (after.peak_kibibytes < noted_kibibytes_min) return;
  long peak = 0;
  if (after.cpu_ms - before.cpu_ms <= brief_cpu_ms_max ||
      after.waits - before.waits <= few_waits_max)
    peak = (faults - repeats) * page_kibibytes;
  if (after.peak_kibibytes > before.peak_kibibytes)
    peak = std::max(peak, after.peak_kibibytes - read_own_mark().kibibytes);
  write_peak_note(0, std::min(peak, after.peak_kibibytes));
}

}  // namespace ferry::image

using ferry::image::noting_child_peak;

#pragma GCC visibility push(default)

pid_t waitpid(pid_t which, int* status, int options) {
  return noting_child_peak([&] { return FERRY_NEXT(waitpid)(which, status, options); });
}

pid_t wait(int* status) {
  return waitpid(-1, status, 0);
}

int waitid(idtype_t kind, id_t which, siginfo_t* info, int options) {
  return noting_child_peak([&] { return FERRY_NEXT(waitid)(kind, which, info, options); });
}

int pclose(FILE* stream) {
  return noting_child_peak([&] { return FERRY_NEXT(pclose)(stream); });
}

#pragma GCC visibility pop
