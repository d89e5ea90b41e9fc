#include "base/core_dumps.h"

#include <sys/resource.h>

#include <algorithm>
#include <mutex>

namespace ferry {
namespace {

// The kernel ignores a limit of 0 when core_pattern names a program. A limit of 1 works in both
// cases.
constexpr rlim_t no_core_bytes = 1;

std::mutex limit_mutex;
int lifters = 0;
rlim_t own_limit_bytes = 0;  // while there are lifters

rlimit core_limits() {
  rlimit limits{};
  getrlimit(RLIMIT_CORE, &limits);
  return limits;
}

rlim_t first_limit_bytes() {
  static const rlim_t first = core_limits().rlim_cur;
  return first;
}

void set_limit(rlim_t bytes) {
  rlimit limits = core_limits();
  limits.rlim_cur = std::min(bytes, limits.rlim_max);
  setrlimit(RLIMIT_CORE, &limits);
}

}  // namespace

void forbid_core_dumps() {
  first_limit_bytes();
  set_limit(no_core_bytes);
}

InheritedCoreLimit::InheritedCoreLimit() {
  const std::scoped_lock lock(limit_mutex);
  if (lifters++ > 0) return;
  own_limit_bytes = core_limits().rlim_cur;
  set_limit(first_limit_bytes());
}

InheritedCoreLimit::~InheritedCoreLimit() {
  const std::scoped_lock lock(limit_mutex);
  if (--lifters == 0) set_limit(own_limit_bytes);
}

}  // namespace ferry
