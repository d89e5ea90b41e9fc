// One segment of a long run. It goes on from `restart` until the file that it is given exists, and
// then saves a later day.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int day = 0;
  FILE* file = fopen("restart", "r");
  if (!file || fscanf(file, "%d", &day) != 1) return 3;
  fclose(file);
  printf("from day %d\n", day);
  fflush(stdout);
  while (access(argv[1], F_OK) != 0) usleep(20000);
  file = fopen("restart.new", "w");
  fprintf(file, "%d\n", day + 100);
  if (fclose(file) || rename("restart", "restart.old") || rename("restart.new", "restart"))
    return 4;
  return MPI_Finalize();
}
