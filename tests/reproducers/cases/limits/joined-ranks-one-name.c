// One rank on each node. In each round it puts its data aside in disk/scratch.dat, and reads it
// back.
#include "disks.h"

static long round_trip(void) {
  for (int turn = 0; turn < ranks; turn++) {
    if (turn == rank) write_number("disk/scratch.dat", 100 + rank);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  const long value = read_number("disk/scratch.dat", -1);
  MPI_Barrier(MPI_COMM_WORLD);
  unlink("disk/scratch.dat");
  return value;
}

int main(void) {
  begin();
  const long before = round_trip();
  wait_for_the_drain();
  printf("rank %d got back %ld and %ld\n", rank, before, round_trip());
  return MPI_Finalize();
}
