// A work queue: the rank sends itself many short items, and receives them afterwards.
#include "job.h"

enum { items = 22000, buffer_bytes = items * (sizeof(long) + MPI_BSEND_OVERHEAD) };

int main(void) {
  begin();
  MPI_Buffer_attach(malloc(buffer_bytes), buffer_bytes);
  for (long item = 0; item < items; item++) MPI_Bsend(&item, 1, MPI_LONG, 0, 0, MPI_COMM_SELF);
  int in_order = 0;
  for (long expected = 0, item; expected < items; expected++) {
    MPI_Recv(&item, 1, MPI_LONG, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    in_order += item == expected;
  }
  if (in_order == items) puts("all items came");
  MPI_Finalize();
}
