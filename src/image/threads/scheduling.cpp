#include "image/threads/scheduling.h"

#include <linux/sched.h>
#include <sched.h>
#include <unistd.h>

namespace ferry::image {
namespace {

Scheduling scheduling_of(int thread) {
  sched_param parameters{};
  sched_getparam(thread, &parameters);
  return {sched_getscheduler(thread), parameters.sched_priority};
}

// What this process's children start with.
Scheduling inherited() {
  const Scheduling own = scheduling_of(getpid());
  if ((own.policy & SCHED_RESET_ON_FORK) == 0) return own;
  return own.priority > 0 ? Scheduling{SCHED_OTHER} : Scheduling{own.policy & ~SCHED_RESET_ON_FORK};
}

}  // namespace

Result<std::optional<Scheduling>> capture_scheduling(int thread) {
  const Scheduling found = scheduling_of(thread);
  if (found.policy < 0 || found == inherited()) return std::optional<Scheduling>();
  if ((found.policy & ~SCHED_RESET_ON_FORK) == SCHED_DEADLINE)
    return fail("one of its threads has reserved CPU time with SCHED_DEADLINE");
  return std::optional(found);
}

Result<> restore_scheduling(int thread, const std::optional<Scheduling>& scheduling) {
  if (!scheduling) return {};
  const sched_param parameters{scheduling->priority};
  if (sched_setscheduler(thread, scheduling->policy, &parameters) == 0) return {};
  return fail_errno(
      "cannot give a thread its scheduling policy {} at priority {} (see ulimit -r, -e)",
      scheduling->policy & ~SCHED_RESET_ON_FORK, scheduling->priority);
}

}  // namespace ferry::image
