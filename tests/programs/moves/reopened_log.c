// Each rank opens its own log for every line until the file named by the argument exists, and then
// reads it back.
#include "../state/state.h"

int main(int count, char** arguments) {
  CHECK(count == 2);
  begin();
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char name[32];
  snprintf(name, sizeof name, "log.%d", rank);
  int steps = 0;
  for (int stop = 0; !stop; steps++) {
    FILE* log = fopen(name, "a");
    CHECK(log && fprintf(log, "%d %d\n", rank, steps) > 0 && fclose(log) == 0);
    if (rank == 0 && steps % 10 == 0) printf("step %d\n", steps);
    usleep(2000);
    stop = access(arguments[1], F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  FILE* log = fopen(name, "r");
  CHECK(log);
  int lines = 0;
  for (int writer, step; fscanf(log, "%d %d", &writer, &step) == 2; lines++)
    CHECK(writer == rank && step == lines);
  CHECK(lines == steps);
  return pass();
}
