// Leaves a byte in a stream whose pipe is full and is never read, and aborts.
#include <fcntl.h>
#include <unistd.h>

#include "job.h"

int main(void) {
  begin();
  int ends[2];
  if (pipe2(ends, O_NONBLOCK) != 0) return 1;
  while (write(ends[1], "x", 1) == 1) continue;
  fcntl(ends[1], F_SETFL, 0);
  fputc('x', fdopen(ends[1], "w"));
  MPI_Abort(MPI_COMM_WORLD, 7);
}
