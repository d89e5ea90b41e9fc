// A model without MPI calls, so that plain srun can start it too. It ends at the first SIGUSR1 or
// SIGTERM, once it has saved its state.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t warnings;
static void warn(int number) {
  warnings += number > 0;
}

int main(void) {
  const char* rank = getenv("SLURM_PROCID");
  char name[32];
  signal(SIGUSR1, warn);
  signal(SIGTERM, warn);
  snprintf(name, sizeof name, "ready-%s", rank);
  close(creat(name, 0644));
  while (warnings == 0) usleep(20000);
  for (int step = 0; step < 200; step++) usleep(10000);
  snprintf(name, sizeof name, "saved-%s", rank);
  FILE* state = fopen(name, "w");
  fprintf(state, "rank %s got %d\n", rank, warnings);
  return fclose(state);
}
