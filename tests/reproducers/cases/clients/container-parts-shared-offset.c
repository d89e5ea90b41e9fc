// Writes to both of its standard streams, before the drain and after it.
#include "../job.h"

int main(void) {
  begin();
  printf("rank %d begins\n", rank);
  ready();
  idle();
  printf("rank %d has the result 42\n", rank);
  fprintf(stderr, "rank %d ends with a few warnings\n", rank);
  return MPI_Finalize();
}
