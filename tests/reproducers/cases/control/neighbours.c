// Two ranks of one node pass a value through a file on its own disk. Rank 1 has another file there
// too.
#include "job.h"

static void put(const char* path, long value) {
  FILE* file = fopen(path, "w");
  fprintf(file, "%ld\n", value);
  fclose(file);
}

int main(void) {
  begin();
  if (rank == 1) put("disk/own", 1);
  long wrong = 0, value = 0;
  for (long step = 0; step < 2 || go_on(); step++) {
    if (rank == 0) put("disk/value", step);
    MPI_Barrier(MPI_COMM_WORLD);
    FILE* file = rank == 1 ? fopen("disk/value", "r") : NULL;
    if (rank == 1) wrong += !file || fscanf(file, "%ld", &value) != 1 || value != step;
    if (file) fclose(file);
    MPI_Barrier(MPI_COMM_WORLD);
    if (step == 1) ready();
  }
  if (rank == 1) printf("rank 1 has read %s\n", wrong ? "old values" : "every value");
  return MPI_Finalize();
}
