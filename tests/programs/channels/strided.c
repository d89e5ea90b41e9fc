// Strided messages of the sizes at which their pieces change, into strided, plain and short
// buffers.
#include <stdlib.h>
#include <string.h>

#include "expect.h"

enum { half_mebibyte = (1 << 19) / sizeof(int), count_max = 17 * half_mebibyte };
static int numbers[2 * count_max];

static void receive(int count, int room, int stride, MPI_Datatype type) {
  memset(numbers, 0, sizeof numbers);
  MPI_Status status;
  int announced;
  MPI_Probe(0, 0, MPI_COMM_WORLD, &status);
  MPI_Get_count(&status, MPI_INT, &announced);
  EXPECT(announced == count);
  const int error = MPI_Recv(numbers, room, type, 0, 0, MPI_COMM_WORLD, &status);
  EXPECT(error == (room < count ? MPI_ERR_TRUNCATE : MPI_SUCCESS));
  const int filled = stride * (room < count ? room : count);
  for (int at = 0; at < 2 * count_max; at++)
    EXPECT(numbers[at] == (at < filled && at % stride == 0 ? 1 + at / stride * 2 : 0));
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Datatype spaced;
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
  MPI_Type_commit(&spaced);
  for (int at = 0; at < 2 * count_max; at++) numbers[at] = 1 + at;
  const int halves[] = {2, 3, 16};
  for (int trial = 0; trial < 6; trial++) {
    const int count = halves[trial / 2] * half_mebibyte + trial % 2;
    for (int copy = 0; rank == 0 && copy < 3; copy++)
      MPI_Send(numbers, count, spaced, 1, 0, MPI_COMM_WORLD);
    if (rank != 1) continue;
    receive(count, count_max, 2, spaced);
    receive(count, count, 1, MPI_INT);
    receive(count, count / 2, 2, spaced);
  }
  return end();
}
