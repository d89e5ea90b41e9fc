// Rank 1 begins more sends than rank 0 takes in while it computes, and then sets a flag in rank 0's
// window. Rank 0 waits for the flag with plain loads, before it receives anything.
#include <unistd.h>

#include "../channels/expect.h"

enum { messages = 2400, message_bytes = 16 << 10 };

int main(void) {
  begin(MPI_THREAD_SINGLE);
  static char text[message_bytes];
  static MPI_Request requests[messages];
  volatile int* flag;
  MPI_Win window;
  MPI_Win_allocate(sizeof *flag, sizeof *flag, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window);
  *flag = 0;
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    const int one = 1;
    for (int at = 0; at < messages; at++)
      MPI_Isend(text, message_bytes, MPI_CHAR, 0, 0, MPI_COMM_WORLD, &requests[at]);
    MPI_Accumulate(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_REPLACE, window);
    MPI_Win_flush(0, window);
    MPI_Waitall(messages, requests, MPI_STATUSES_IGNORE);
  } else {
    while (!*flag) usleep(1000);
    for (int at = 0; at < messages; at++)
      MPI_Recv(text, message_bytes, MPI_CHAR, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  return end();
}
