// Two ranks on one node. After the drain they append to a log on the file server in turns, as
// Fortran does with position='append'.
#include "job.h"

int main(void) {
  begin();
  ready();
  idle();
  for (int turn = 0; turn < 20; turn++) {
    if (rank == turn % 2) {
      const int file = open("disk/log", O_RDWR | O_CREAT, 0644);
      lseek(file, 0, SEEK_END);
      if (write(file, "line\n", 5) != 5) MPI_Abort(MPI_COMM_WORLD, 3);
      close(file);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
