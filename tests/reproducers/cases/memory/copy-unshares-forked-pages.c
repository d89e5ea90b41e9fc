// A rank of 400 MiB has an idle child, which shares all those pages.
#include <sys/wait.h>

#include "job.h"

int main(void) {
  begin();
  rewrite(400);
  if (fork() == 0) {
    while (access(stop_file, F_OK) != 0) usleep(10000);
    _exit(0);
  }
  ready();
  idle();
  int status = -1;
  wait(&status);
  printf("the child ended with %d\n", status);
  return MPI_Finalize();
}
