// Each thread keeps its scheduling policy, of those that it is allowed to take.
#include <sched.h>

#include "state.h"

typedef struct {
  int policy, priority;
} Scheduling;

static const Scheduling cases[] = {{SCHED_OTHER},
                                   {SCHED_BATCH},
                                   {SCHED_BATCH | SCHED_RESET_ON_FORK},
                                   {SCHED_FIFO, 2},
                                   {SCHED_RR, 1}};
static pthread_barrier_t barrier;

static Scheduling own_scheduling(void) {
  struct sched_param parameters;
  CHECK(sched_getparam(0, &parameters) == 0);
  return (Scheduling){sched_getscheduler(0), parameters.sched_priority};
}

static void* keep_policy(void* argument) {
  const Scheduling* wanted = argument;
  const struct sched_param parameters = {wanted->priority};
  CHECK(sched_setscheduler(0, wanted->policy, &parameters) == 0 || errno == EPERM);
  const Scheduling before = own_scheduling();
  pthread_barrier_wait(&barrier);
  pthread_barrier_wait(&barrier);
  const Scheduling after = own_scheduling();
  CHECK(after.policy == before.policy && after.priority == before.priority);
  return NULL;
}

int main(void) {
  begin();
  pthread_t threads[COUNT(cases)];
  pthread_barrier_init(&barrier, NULL, COUNT(cases) + 1);
  for (int i = 0; i < COUNT(cases); i++) threads[i] = start_thread(keep_policy, &cases[i]);
  pthread_barrier_wait(&barrier);
  be_moved();

  pthread_barrier_wait(&barrier);
  for (int i = 0; i < COUNT(cases); i++) join(threads[i]);
  return pass();
}
