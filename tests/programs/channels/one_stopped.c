// All ranks exchange short messages. Once the file `go` exists the last rank may be stopped: the
// others send it more than a relay holds, and go on among themselves.
#include <stdio.h>
#include <unistd.h>

#include "expect.h"

enum { ranks_max = 16, flood = 1000, words = 256 };

static void exchange_among(int ranks, int rounds) {
  for (int round = 0; round < rounds; round++) {
    int sent = rank + round, received[ranks_max];
    MPI_Request requests[ranks_max];
    for (int peer = 0; peer < ranks; peer++)
      MPI_Isend(&sent, 1, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[peer]);
    for (int peer = 0; peer < ranks; peer++) {
      MPI_Recv(&received[peer], 1, MPI_INT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      EXPECT(received[peer] == peer + round);
    }
    MPI_Waitall(ranks, requests, MPI_STATUSES_IGNORE);
  }
}

static void send_flood(void) {
  static int messages[flood][words];
  static MPI_Request requests[flood];
  for (int index = 0; index < flood; index++) {
    messages[index][words - 1] = index;
    MPI_Isend(messages[index], words, MPI_INT, size - 1, 1, MPI_COMM_WORLD, &requests[index]);
    exchange_among(size - 1, 1);
  }
  if (rank == 0) puts("the others are done"), fflush(stdout);
  MPI_Waitall(flood, requests, MPI_STATUSES_IGNORE);
}

static void receive_floods(void) {
  int message[words];
  for (int index = 0; index < flood * (size - 1); index++) {
    MPI_Recv(message, words, MPI_INT, index / flood, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    EXPECT(message[words - 1] == index % flood);
  }
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  EXPECT(size <= ranks_max);
  exchange_among(size, 300);
  puts("waiting"), fflush(stdout);
  while (access("go", F_OK) != 0) usleep(10000);
  (rank == size - 1 ? receive_floods : send_flood)();
  return end();
}
