// Has 64 MiB of automatic arrays, as Fortran models do.
#include "job.h"

static __attribute__((noinline)) int step(void) {
  volatile char field[64 << 20];
  for (size_t i = sizeof field; i > 0; i -= 4096) field[i - 1] = 1;
  return field[4095];
}

int main(void) {
  begin();
  printf("rank %d has %d\n", rank, step());
  return MPI_Finalize();
}
