// Two ranks on one node. Rank 0 has made a directory for each day of a year. After the drain both
// write into the last.
#include "disks.h"

int main(void) {
  begin();
  char name[32];
  for (int day = 1; day <= 365 && rank == 0; day++) {
    snprintf(name, sizeof name, "disk/day%03d", day);
    mkdir(name, 0755);
  }
  wait_for_the_drain();
  snprintf(name, sizeof name, "disk/day365/field.%d", rank);
  write_number(name, 1);
  printf("rank %d wrote its field\n", rank);
  return MPI_Finalize();
}
