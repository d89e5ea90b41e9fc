#include <signal.h>
#include <sys/socket.h>

#include "job.h"

static volatile sig_atomic_t signals;

static void count(int signal) { signals++; }

int main(void) {
  begin();
  int ends[2];
  signal(SIGURG, count);
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0 || fcntl(ends[1], F_SETOWN, getpid()) != 0) abort();
  ready();
  idle();
  if (send(ends[0], "X", 1, MSG_OOB) != 1) signals = fcntl(ends[1], F_GETOWN) == getpid();  // a kernel without it
  usleep(100000);
  printf("rank %d: %d signals\n", rank, signals);
  return MPI_Finalize();
}
