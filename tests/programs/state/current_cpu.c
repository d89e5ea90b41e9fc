// sched_getcpu() reads what the kernel writes into each thread's rseq area. It must not go stale.
#include <sched.h>

#include "state.h"

static atomic_bool moved;

static void* visit_cpus(void* unused) {
  AWAIT(moved);
  cpu_set_t allowed, one;
  CHECK(sched_getaffinity(0, sizeof allowed, &allowed) == 0);
  for (int cpu = 0; cpu < CPU_SETSIZE; cpu++) {
    if (!CPU_ISSET(cpu, &allowed)) continue;
    CPU_ZERO(&one);
    CPU_SET(cpu, &one);
    CHECK(sched_setaffinity(0, sizeof one, &one) == 0);
    CHECK(sched_getcpu() == cpu);
  }
  return unused;
}

int main(void) {
  begin();
  const pthread_t thread = start_thread(visit_cpus, NULL);
  be_moved();
  moved = true;
  visit_cpus(NULL);
  join(thread);
  return pass();
}
