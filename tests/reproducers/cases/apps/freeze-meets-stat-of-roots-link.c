#include "../job.h"

int main(void) {
  begin();
  ready();
  struct stat status;
  int errors = 0;
  for (int going = 1; going;) {
    if (rank == 0) usleep(5000);
    for (int i = 0; rank == 1 && i < 500; i++) errors += lstat("link", &status) != 0;
    going = access(stop_file, F_OK) != 0;
    MPI_Allreduce(MPI_IN_PLACE, &going, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
  }
  if (rank == 1) printf("%d errors\n", errors);
  MPI_Finalize();
}
