// Rank 0 has a staged file open to read it. Rank 1 has it open to append to it, and does so after
// the drain.
#include "job.h"
int main(int argc, char** argv) {
  begin();
  const int writer = atoi(argv[1]);
  int file = open("disk/table", rank == writer ? O_WRONLY | O_APPEND : O_RDONLY);
  ready();
  idle();
  if (rank == writer && write(file, "new", 3) != 3) return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  char text[64] = "";
  if (rank != writer && read(file, text, 63) >= 0) printf("read: %s\n", text);
  MPI_Finalize();
}
