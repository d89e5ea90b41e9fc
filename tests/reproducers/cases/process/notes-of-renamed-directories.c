// Writes each restart under one name, and removes it under another.
#include "job.h"

int main(void) {
  char name[64], other[64];
  begin();
  for (int step = 0; rank == 1 && step < 1400; step++) {
    sprintf(other, "disk/new.%d", step);
    mkdir(other, 0755);
    for (int field = 0; field < 100; field++) {
      sprintf(name, "disk/new.%d/%d", step, field);
      close(creat(name, 0644));
      sprintf(name, "disk/restart.%d/%d", step - 1, field);
      unlink(name);
    }
    sprintf(name, "disk/restart.%d", step);
    rename(other, name);
    sprintf(name, "disk/restart.%d", step - 1);
    rmdir(name);
    if (step == 700) sleep(1);
  }
  ready();
  idle();
  if (rank == 1 && system("ls disk/restart.1399 | wc -l") != 0) return 1;
  return MPI_Finalize();
}
