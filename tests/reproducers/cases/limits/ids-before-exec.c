#include "disks.h"

int main(void) {
  begin();
  wait_for_the_drain();
  struct stat status;
  stat("disk/grid", &status);
  puts(status.st_ino == strtoull(getenv("INODE"), NULL, 10) ? "the same" : "different");
  return MPI_Finalize();
}
