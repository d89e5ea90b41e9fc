// Rank 1 names a file from O_TMPFILE and removes that name. After the drain it tries another.
#include "job.h"

static int give_name(int file, const char* name) {
  char path[32];
  snprintf(path, sizeof path, "/proc/self/fd/%d", file);
  return linkat(AT_FDCWD, path, AT_FDCWD, name, AT_SYMLINK_FOLLOW);
}

int main(void) {
  begin();
  const int file = rank == 1 ? open(".", O_RDWR | O_TMPFILE, 0644) : -1;
  if (rank == 1 && (give_name(file, "first") != 0 || unlink("first") != 0)) abort();
  ready();
  idle();
  if (rank == 1) puts(give_name(file, "second") == 0 ? "named" : "not named");
  return MPI_Finalize();
}
