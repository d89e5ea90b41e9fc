// A library's last exchange: each rank has sent in buffered mode, and receives only in the
// destructor that MPI_Finalize runs. From there it answers in buffered mode too.
#include "../defects/defect.h"

enum { count = 200000, buffer_bytes = 2 * (count * sizeof(int) + MPI_BSEND_OVERHEAD) };

static int exchange_last(MPI_Comm self, int key, void* value, void* state) {
  (void)self, (void)key, (void)value, (void)state;
  int* received = zeros(count);
  MPI_Recv(received, count, MPI_INT, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  EXPECT(holds(received, count, 1, left));
  if (rank == 1) MPI_Bsend(received, count, MPI_INT, 0, 1, MPI_COMM_WORLD);
  if (rank == 0) MPI_Recv(received, count, MPI_INT, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  EXPECT(rank != 0 || holds(received, count, 1, 0));
  return MPI_SUCCESS;
}

int main(void) {
  begin();
  int key;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, exchange_last, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
  MPI_Buffer_attach(malloc(buffer_bytes), buffer_bytes);
  MPI_Bsend(own_values(count), count, MPI_INT, right, 0, MPI_COMM_WORLD);
  return end();
}
