// Rank 1 has written 200 results, and keeps replacing two files in the usual way: it writes a new
// one, and renames that.
#include "job.h"

static void replace(const char* name) {
  FILE* file = fopen("disk/temporary", "w");
  if (!file || fputs("data\n", file) < 0 || fclose(file) || rename("disk/temporary", name)) exit(1);
}

int main(void) {
  begin();
  char name[32];
  for (int i = 0; i < 200 && rank == 1; i++) sprintf(name, "disk/output.%d", i), replace(name);
  ready();
  while (go_on())
    if (rank == 1) replace("disk/monitor"), replace("disk/restart");
  printf("rank %d is done\n", rank);
  MPI_Finalize();
}
