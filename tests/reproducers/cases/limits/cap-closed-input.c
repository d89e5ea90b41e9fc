// Reads a year of daily files before and after the drain. It opens them as Fortran does, for
// reading and writing.
#include "disks.h"

static int count_days(void) {
  int found = 0;
  for (int day = 1; day <= 365; day++) {
    char name[32], byte;
    snprintf(name, sizeof name, "disk/day.%d", day);
    const int file = open(name, O_RDWR);
    found += read(file, &byte, 1) == 1;
    close(file);
  }
  return found;
}

int main(void) {
  begin();
  const int before = count_days();
  wait_for_the_drain();
  printf("rank %d found %d and %d\n", rank, before, count_days());
  return MPI_Finalize();
}
