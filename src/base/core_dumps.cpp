#include "base/core_dumps.h"

#include <fcntl.h>

#include <algorithm>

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

}  // namespace

void forbid_core_dumps() {
  first_limit_bytes();
  const rlimit limits = with_soft_limit(no_core_bytes);
  setrlimit(RLIMIT_CORE, &limits);
  if (limits.rlim_cur == no_core_bytes) return;
  // The hard limit is 0. A core then at least has no memory. Children inherit this.
  if (const Result<Fd> filter = open_file("/proc/self/coredump_filter", O_WRONLY))
    std::ignore = write_all(filter->get(), as_bytes(std::string_view("0")));
}

rlimit first_core_limit() {
  return with_soft_limit(first_limit_bytes());
}

}  // namespace ferry
