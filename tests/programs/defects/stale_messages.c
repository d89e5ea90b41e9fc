// A message that nobody received goes with its communicator. It must not turn up in the next one,
// which MPI gives the same number.
#include "defect.h"

int main(void) {
  begin();
  for (int round = 0; round < 3; ++round) {
    MPI_Comm own;
    MPI_Comm_dup(MPI_COMM_WORLD, &own);
    int received = -1;
    MPI_Sendrecv(&round, 1, MPI_INT, right, 0, &received, 1, MPI_INT, left, 0, own,
                 MPI_STATUS_IGNORE);
    EXPECT(received == round);
    MPI_Send(&round, 1, MPI_INT, right, 0, own);
    MPI_Probe(left, 0, own, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Comm_free(&own);
  }
  return end();
}
