// The last rank prints LINES lines and exits, and the others go on after MPI_Finalize until there
// is a file `stop`.
#include "job.h"

int main(int count, char** arguments) {
  begin();
  ready();
  MPI_Finalize();
  if (rank == ranks - 1) {
    for (int line = 0; line < atoi(arguments[1]); line++) printf("result %d\n", line);
    return 0;
  }
  while (access(stop_file, F_OK) != 0) usleep(10000);
  return 0;
}
