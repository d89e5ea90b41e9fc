// Rank 0 sends the last rank, which may be itself, messages from 0 bytes to over 2 GiB.
#include <stdint.h>

#include "expect.h"

// The large buffer is mostly untouched zeros, which cost the sender no memory.
static size_t marks_every(size_t words) {
  return words < 10000000 ? 1 : 1000003;
}

static void transfer(size_t words) {
  uint64_t *out = calloc(words + 1, sizeof *out), *in = calloc(words + 1, sizeof *in);
  const size_t stride = marks_every(words);
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 0) {
    for (size_t at = 0; at < words; at += stride) out[words - 1 - at] = at + 1;
    MPI_Isend(out, (int)words, MPI_UINT64_T, size - 1, 0, MPI_COMM_WORLD, &request);
  }
  if (rank == size - 1) {
    MPI_Status status;
    int count;
    MPI_Recv(in, (int)words + 1, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD, &status);
    MPI_Get_count(&status, MPI_UINT64_T, &count);
    EXPECT((size_t)count == words && in[words] == 0);
    for (size_t at = 0; at < words; at += stride) EXPECT(in[words - 1 - at] == at + 1);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  free(out);
  free(in);
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  for (size_t words = 1; words <= 1 << 20; words *= 2) {
    for (size_t near = words - 1; near <= words + 1; near++) transfer(near);
  }
  transfer(((size_t)1 << 28) + 12345);
  return end();
}
