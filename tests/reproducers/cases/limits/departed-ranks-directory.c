// Each rank writes into a directory of its own, on its node's disk.
#include "disks.h"

int main(void) {
  begin();
  char name[32];
  snprintf(name, sizeof name, "out.%d", rank);
  if (chdir("disk") != 0 || mkdir(name, 0755) != 0) return 1;
  snprintf(name, sizeof name, "out.%d/log", rank);
  write_number(name, 1);
  wait_for_the_drain();
  printf("rank %d %s its log\n", rank, access(name, F_OK) == 0 ? "has" : "lacks");
  return MPI_Finalize();
}
