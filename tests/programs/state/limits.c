// Resource limits and scheduling settings that the program chose for itself.
#include <linux/membarrier.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "state.h"

int main(void) {
  begin();
  struct rlimit before[RLIM_NLIMITS], after;
  CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){500, 600}) == 0);
  CHECK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) == 0);
  CHECK(setrlimit(RLIMIT_FSIZE, &(struct rlimit){1L << 30, 1L << 31}) == 0);
  CHECK(setpriority(PRIO_PROCESS, 0, 19) == 0 && prctl(PR_SET_TIMERSLACK, 12345) == 0);
  for (int i = 0; i < RLIM_NLIMITS; i++) CHECK(getrlimit(i, &before[i]) == 0);
  CHECK(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0) == 0);
  be_moved();

  for (int i = 0; i < RLIM_NLIMITS; i++) {
    CHECK(getrlimit(i, &after) == 0 && memcmp(&after, &before[i], sizeof after) == 0);
  }
  CHECK(getpriority(PRIO_PROCESS, 0) == 19 && prctl(PR_GET_TIMERSLACK) == 12345);
  CHECK(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0) == 0);
  return pass();
}
