// Each rank talks to every other at once, and still has descriptors left for files of its own.
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "expect.h"

enum { ranks_max = 128 };

// Links may take a third of the limit, and half as many again for peers that call.
static void open_a_quarter_of_the_limit(void) {
  struct rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit);
  int files[ranks_max];
  const int count = limit.rlim_cur / 4;
  EXPECT(count <= ranks_max);
  for (int index = 0; index < count; index++) {
    files[index] = open("/dev/null", O_RDONLY);
    EXPECT(files[index] >= 0);
  }
  for (int index = 0; index < count; index++) close(files[index]);
}

static void exchange_with_all(int round) {
  int sent = rank + round, received[ranks_max];
  MPI_Request requests[2 * ranks_max];
  for (int peer = 0; peer < size; peer++) {
    MPI_Irecv(&received[peer], 1, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[2 * peer]);
    MPI_Isend(&sent, 1, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[2 * peer + 1]);
  }
  MPI_Waitall(2 * size, requests, MPI_STATUSES_IGNORE);
  for (int peer = 0; peer < size; peer++) EXPECT(received[peer] == peer + round);
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  EXPECT(size <= ranks_max);
  for (int round = 0; round < 3; round++) {
    exchange_with_all(round);
    open_a_quarter_of_the_limit();
  }
  return end();
}
