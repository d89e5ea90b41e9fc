#include <signal.h>
#include <sys/prctl.h>

#include "job.h"

static volatile sig_atomic_t count;
static void note(int number) {
  count++;
}

int main(void) {
  signal(SIGUSR1, note);
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  begin();
  ready();
  idle();
  const int early = count;
  close(creat(rank ? "over-1" : "over-0", 0644));
  for (int i = 0; i < 3000 && count == 0; i++) usleep(10000);
  printf("%d, then %d\n", early, count);
  return MPI_Finalize();
}
