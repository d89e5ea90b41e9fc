// Closes every descriptor but the standard ones after MPI_Finalize, and waits for the file "stop".
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Finalize();
  for (int descriptor = 3; descriptor < 1024; ++descriptor) close(descriptor);
  puts("closed");
  while (access("stop", F_OK) != 0) usleep(10000);
  return 0;
}
