// After MPI_Finalize each rank closes all descriptors and opens files, which it writes at the end.
// It spares PMI_FD if its MPI still has that open, as MPICH has until the exit.
#include "job.h"

enum { files = 8 };

int main(void) {
  char name[32];
  int results[files], written = 0;
  begin();
  MPI_Finalize();
  const int launcher = atoi(getenv("PMI_FD"));
  closefrom(fcntl(launcher, F_GETFD) < 0 ? 3 : launcher + 1);
  for (int i = 0; i < files; i++) {
    sprintf(name, "result.%d.%d", rank, i);
    results[i] = creat(name, 0644);
  }
  sprintf(name, "opened%d", rank);
  mkdir(name, 0777);
  while (access("stop", F_OK) != 0) usleep(10000);
  for (int i = 0; i < files; i++) written += write(results[i], "42\n", 3) == 3;
  printf("%d files\n", written);
}
