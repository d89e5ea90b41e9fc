#include <errno.h>

#include "job.h"

int main(void) {
  begin();
  const int file = open("bucket/forcing.nc", O_RDONLY);
  ready();
  while (rank == 1 && access("close", F_OK) != 0) usleep(1000);
  const int error = rank == 1 && close(file) != 0 ? errno : 0;
  idle();
  if (rank == 1) printf("close: %s\n", strerror(error));
  return MPI_Finalize();
}
