// phases STATE WORK MESSAGE PERIOD: each rank rewrites STATE MiB in each step, and passes MESSAGE
// KiB round a ring. Every PERIOD ms all ranks take a work array of WORK MiB for one step, with huge
// pages as NumPy asks for them.
#include <sys/mman.h>

#include "job.h"

int main(int argc, char** argv) {
  begin();
  size_t state = atol(argv[1]), work = atol(argv[2]) << 20, message = atol(argv[3]) << 10;
  double period = atol(argv[4]) / 1e3, last = 0;
  char *out = calloc(message + 1, 1), *in = calloc(message + 1, 1);
  for (int step = 0; step < 2 || go_on(); step++) {
    rewrite(state);
    MPI_Sendrecv(out, message, MPI_BYTE, (rank + 1) % ranks, 0, in, message, MPI_BYTE,
                 (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    int due = step == 0 || MPI_Wtime() - last > period;
    MPI_Bcast(&due, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (due && work) {
      char* array = mmap(NULL, work, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      madvise(array, work, MADV_HUGEPAGE);
      for (size_t i = 0; i < work; i += 4096) array[i] = 1;
      MPI_Barrier(MPI_COMM_WORLD);
      munmap(array, work);
      last = MPI_Wtime();
    }
    if (step == 1) ready();
  }
  printf("rank %d is done\n", rank);
  return MPI_Finalize();
}
