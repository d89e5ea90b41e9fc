#include "base/core_dumps.h"

#include <fcntl.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "base/fd.h"

namespace ferry {
namespace {

// The kernel ignores a limit of 0 when core_pattern names a program. A limit of 1 works in both
// cases.
constexpr rlim_t no_core_bytes = 1;

rlimit with_soft_limit(rlim_t bytes) {
  rlimit limits{};
  getrlimit(RLIMIT_CORE, &limits);
  limits.rlim_cur = std::min(bytes, limits.rlim_max);
  return limits;
}

rlim_t first_limit_bytes() {
  static const rlim_t first = [] {
    rlimit limits{};
    getrlimit(RLIMIT_CORE, &limits);
    return limits.rlim_cur;
  }();
  return first;
}

void die_without_core(int number) {
  prctl(PR_SET_DUMPABLE, 0);
  raise(number);
}

// Until it crashes, the process must stay dumpable, or its user could not see its descriptors.
void catch_crashes() {
  for (const int number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV}) {
    struct sigaction action{};
    if (sigaction(number, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    action.sa_handler = die_without_core;
    action.sa_flags = static_cast<int>(SA_RESETHAND);
    sigaction(number, &action, nullptr);
  }
}

}  // namespace

void forbid_core_dumps() {
  first_limit_bytes();
  const rlimit limits = with_soft_limit(no_core_bytes);
  setrlimit(RLIMIT_CORE, &limits);
  if (limits.rlim_cur == no_core_bytes) return;
  // The hard limit is 0.
  catch_crashes();
  // A core that no handler prevents at least has no memory. Children inherit this.
  if (const Result<Fd> filter = open_file("/proc/self/coredump_filter", O_WRONLY))
    std::ignore = write_all(filter->get(), as_bytes(std::string_view("0")));
}

rlimit first_core_limit() {
  return with_soft_limit(first_limit_bytes());
}

}  // namespace ferry
