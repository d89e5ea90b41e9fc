// Preloaded into the program: the C library's ways to ask for CPU time, with what the process used
// on earlier hosts added. Fortran's cpu_time and the timers of many programs use these.
#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>

#include "image/guest/carried_times.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/state.h"
#include "image/threads/clocks.h"

namespace ferry::image {
namespace {

// Not a timeout: the unit of times(), on every Linux.
constexpr Duration tick = 10ms;
CpuTimes never_moved;  // stays empty

// Libraries that start before this one make the system call instead.
const auto library_clock =
    reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));

int read_own_clock(clockid_t clock, timespec* time) {
  if (library_clock != nullptr) return library_clock(clock, time);
  return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
}

// Only a move maps the place. Some programs read their CPU time 100,000 times a second, so the
// kernel is asked once after each move.
bool is_mapped(void* place) {
  static std::atomic<std::uint64_t> asked_after_moves = 0;
  static std::atomic<bool> mapped = false;  // never reset
  if (const std::uint64_t moves = move_count(); moves != asked_after_moves) {
    const KeptErrno kept;
    if (msync(place, page_bytes, MS_ASYNC) == 0) mapped = true;
    asked_after_moves = moves;
  }
  return mapped;
}

int read_cpu_clock(clockid_t clock, timespec* time) {
  return with_carried_times([&](const CpuTimes& carried) {
    if (read_own_clock(clock, time) != 0) return -1;
    *time = to_timespec(to_duration(*time) + carried_for(carried, clock));
    return 0;
  });
}

bool is_child(pid_t pid) {
  const KeptErrno kept;
  siginfo_t info{};
  return syscall(SYS_waitid, P_PID, pid, &info, WEXITED | WNOHANG | WNOWAIT, nullptr) == 0;
}

// system() and pclose() wait inside the C library, so the kernel is asked which children are gone.
ResourceUsage carried_for_children(CpuTimes& carried) {
  ResourceUsage sum = carried.children;
  for (CpuTimes::OfChild& child : carried.moved_children) {
    const pid_t pid = child.pid;
    if (pid == 0) break;
    if (child.reaped_pid != pid && !is_child(pid)) child.reaped_pid = pid;
    if (child.reaped_pid == pid) sum += child.used;
  }
  return sum;
}

// For a child that wait4 has just reported.
void add_carried_of_child(pid_t pid, rusage& usage) {
  for (CpuTimes::OfChild& child : carried_times().moved_children) {
    if (child.pid == 0) return;
    if (child.pid != pid || child.reaped_pid == pid) continue;
    child.used.add_to(usage);
    if (!is_child(pid)) child.reaped_pid = pid;
  }
}

}  // namespace

CpuTimes& carried_times() {
  auto* const place = reinterpret_cast<CpuTimes*>(stub::cpu_times);
  return is_mapped(place) && place->mark == CpuTimes::valid ? *place : never_moved;
}

// A negative id names a process or, with bit 2, a thread.
Duration carried_for(const CpuTimes& carried, clockid_t clock) {
  if (clock == CLOCK_PROCESS_CPUTIME_ID) return carried.total;
  if (clock == CLOCK_THREAD_CPUTIME_ID) return carried.of_thread(gettid()).used;
  const int id = ~(clock >> 3);
  if ((clock & 4) != 0) return carried.of_thread(id == 0 ? gettid() : id).used;
  return id == 0 || id == getpid() ? carried.total : carried.of_process(id).used;
}

}  // namespace ferry::image

using namespace ferry;
using namespace ferry::image;

#pragma GCC visibility push(default)

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  return counts_cpu_time(clock) ? read_cpu_clock(clock, time) : read_own_clock(clock, time);
}

clock_t clock() noexcept {
  timespec time{};
  return read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID, &time) == 0 ? to_duration(time) / 1us : -1;
}

int getrusage(int whose, rusage* usage) noexcept {
  return with_carried_times([&](CpuTimes& carried) {
    if (syscall(SYS_getrusage, whose, usage) != 0) return -1;
    if (whose == RUSAGE_THREAD) carried.of_thread(gettid()).usage.add_to(*usage);
    if (whose == RUSAGE_SELF) carried.own.add_to(*usage);
    if (whose == RUSAGE_CHILDREN) carried_for_children(carried).add_to(*usage);
    return 0;
  });
}

// /usr/bin/time prints what these give.
pid_t wait4(pid_t which, int* status, int options, rusage* usage) noexcept {
  const pid_t pid = FERRY_NEXT(wait4)(which, status, options, usage);
  if (pid > 0 && usage != nullptr) add_carried_of_child(pid, *usage);
  return pid;
}

pid_t wait3(int* status, int options, rusage* usage) noexcept {
  return wait4(-1, status, options, usage);
}

// The kernel's own result counts from this machine's boot, in any time namespace.
clock_t times(tms* used) noexcept {
  with_carried_times([&](CpuTimes& carried) {
    tms own{};
    syscall(SYS_times, &own);
    const ResourceUsage children = carried_for_children(carried);
    own.tms_utime += carried.own.user / tick;
    own.tms_stime += carried.own.system / tick;
    own.tms_cutime += children.user / tick;
    own.tms_cstime += children.system / tick;
    if (used != nullptr) *used = own;
    return 0;
  });
  timespec now{};
  read_own_clock(CLOCK_MONOTONIC, &now);
  return to_duration(now) / tick;
}

#pragma GCC visibility pop
