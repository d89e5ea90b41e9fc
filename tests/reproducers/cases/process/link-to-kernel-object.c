// Rank 1 keeps reading links in /proc that lead to a namespace, a socket and an event counter.
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "job.h"

int main(void) {
  begin();
  int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  char links[3][32] = {"/proc/self/ns/pid"}, text[64];
  sprintf(links[1], "/proc/self/fd/%d", sockets[0]);
  sprintf(links[2], "/dev/fd/%d", eventfd(0, 0));
  ready();
  while (go_on()) {
    for (int i = 0; rank == 1 && i < 3000; i++) {
      if (readlink(links[i % 3], text, sizeof text) < 0) perror(links[i % 3]);
    }
  }
  return MPI_Finalize();
}
