// Works off a directory of 5,000 staged tasks, and removes each. After the drain it looks for what
// is left.
#include "disks.h"

static int work_off(void) {
  int done = 0;
  for (int task = 1; task <= 5000; task++) {
    char name[32];
    snprintf(name, sizeof name, "disk/%d", task);
    done += unlink(name) == 0;
  }
  return done;
}

int main(void) {
  begin();
  const int before = work_off();
  wait_for_the_drain();
  printf("rank %d did %d tasks\n", rank, before + work_off());
  return MPI_Finalize();
}
